# Y50: the last refusals for a full spool were blamed on memory

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** Every refusal named the spool, but a window said `refused 20 requests: a node was short of memory or disk`.

**Cause.** A refusal is counted a cut or two after it is given, and the mark took its cause from that cut. If the push-back had ended by then, there was none.

**Fix.** A node reports the cause of each refusal that holds for the whole region: the spool, the keys' room, the quota and the pace.

**Cost.** None.

**Tests.** `TestARefusalKeepsItsCauseForTheCutThatCountsIt` in `internal/edge`.
