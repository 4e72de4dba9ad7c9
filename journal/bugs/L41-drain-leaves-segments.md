# L41: a drain left closed segments where they were

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With long windows, draining and removing all three holders of a segment at once lost its acknowledged spans. The window was marked.
With windows of 5 minutes, 0 of 2,000 spans counted. Every command had succeeded.

**Cause.** The repair of a closed segment counted a draining holder's copy as one of the three. Since the fix of [L4](L4-forget-after-unfinished-drain.md), `forget` refused such a node, but the drain still had to wait for the window's commit.

**Fix.** Repair reads from a draining holder, but does not count its copy.

**Cost.** A drain copies the node's closed segments, also those that would soon have been committed.

**Tests.** `TestADrainMovesClosedSegments` in `internal/edge/segment`, and `restore/drain_leaves_segments` in `test/cases`.
