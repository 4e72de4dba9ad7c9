# Q23: trouble that grows alike everywhere is put down to a few regions

**Status:** fixed.

**Found by** an independent test of the fixes to the UI, run by a model.

**How it showed.** Errors grew steadily in six regions. Five of eight services had several changes, and their pages opened on some of the regions. Release c298602d named all six.

**Cause.** Since the fix of Q2, regions share a change only if they have one start. On a ramp, chance decides where each region's is found.

**Fix.** A later change joins an earlier one of its kind if each of its regions already had a good part of that, and has no step of its own. Requiring that the two share a region left three of eight services split. One of the eight is still split, which is [Q28](Q28-a-ramp-can-be-two-changes.md).

**Tests.** `TestTroubleThatGrowsAlikeEverywhereIsOneChange` in `internal/center/webui`. The first to show it was `pages/ramp_is_many_changes` in `test/cases`.
