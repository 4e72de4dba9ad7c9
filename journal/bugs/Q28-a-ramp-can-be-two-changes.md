# Q28: trouble that grows alike everywhere can still be two changes

**Status:** fixed. It is what the fix of Q23 left.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it shows.** Errors grew steadily from window 11 in six regions. One of eight services also had a change from window 17 in two regions, and its page opened on that one. Its card lists the change of all six as well.

**Cause.** There were three. A region joined an earlier change only if it had a third of its rise, in one or two windows where chance decides that.
A chance step in one region was a change of its own. And the doubt about a ramp's start could reach back over all the usual windows, which also merged ramps that had begun far apart.

**Fix.** A region that goes on growing joins unless it was clearly below the others. Its step counts as chance if it only takes it to where another region came without one. Doubt ends at windows that are plainly usual.

| Of 300 ramps in six regions, these were split | Before | After |
|---|---|---|
| All began together | 24 | 1 |
| One began 2 windows later | 90 | 38 |
| 4 later | 215 | 210 |
| 8 later | 285 | 300 |

**What failed.** The second change alone made no difference to the test, as the first cause is commoner. The first two without the third merged 32 of the 300 ramps that were 8 windows apart.

**What is left.** [Q30](Q30-chance-misjudges-quiet-services.md).

**Tests.** `TestChanceSeldomSplitsARamp` in `internal/center/webui`, which failed before, and `pages/ramp_is_many_changes` in `test/cases`.
