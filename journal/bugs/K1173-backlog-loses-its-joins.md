# K1173: the backlog after a cut lost its joins, though the spool had room

**Status:** partly fixed: a backlog that is sealed before the center takes models again is still coarsened to its share.

**Found by** `TestLinkCutUntilTheSpoolIsFull` in CI, and traced by a model-run tester, who took the test's check for the fault.

**How it showed.** 25 of 2,054 calls counted as from `(caller not seen)` for good, with the mark `keys-given-up`. The audit allows 1%. In the tester's runs 6 to 8 were missing.

**Cause.** Every model was planned for its share of the spool: the room left, divided by the open windows. That is needed during a cut, when nothing leaves the spool. But it also applied after the link came back.
The senders' backlog then goes into one or two models. In two runs of three, such a model was coarsened down to its joins, to under 200 kB, while the spool of 1.6 MB was empty.

**Options.**

| | |
|---|---|
| Let the audit excuse a flagged caller, as the tester proposed | The answer was marked, but the loss was not needed, and the check would have been weaker |
| Always give a model the whole bound, and let its commit wait | Simplest. But a commit could then wait through a cut of days, while a cut each second piles up in etcd ([D22](D22-bounds-give-way.md)) |
| **Give it the whole bound while the center takes models** | Chosen |

**Fix.** If the spool is empty, or the center has confirmed a model within the last window, a model may take the whole bound. If that room is not free yet, its commit waits, as it already did for counts. The audit and the test are unchanged.

**Cost.** A region may push back while a large model waits for room, where it used to coarsen. If the link fails just after such a model, the next windows have less room to share.
A backlog that is larger than the whole bound, or than half the link, is still coarsened and flagged.

**What is left.** With the fix, the backlog's model kept all its detail in ten runs of ten, at 360 to 380 kB. In an eleventh, the machine stalled the edges for 25 s during the cut, so the backlog came just as the link did.
Its model gave up its joins, and 28 of 2,044 calls were missing, with their mark. That is close to the failure in CI. By the logs, the spool then held five models, and the link had only just come back.
The next thing to try is to give every model the whole bound, and to fall back on the share only after its commit has waited some minutes. That needs a limit in the leader's `awaitRoom`, and would replace the watch on confirmations.

**Tests.** `TestABacklogAfterACutKeepsItsDetail` in `test/sim`. Its second case fails if only an empty spool counts.
Expected to fail: `TestABacklogDuringACutKeepsItsDetail`.
