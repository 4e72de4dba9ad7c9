# D33: under uneven load, the pace refused requests and showed no push-back

**Status:** fixed.

**Found by** an independent test of the fix of D4, run by a model.

**How it showed.** All load went to one of three edges, and was more than their disks can keep fingerprints of. 53% of requests were refused. `status` and the gauge showed no push-back, and the windows blamed memory or disk.

**Cause.** Only a pause was named as a cause. One busy node is held by its share, so the region never pauses.

**Fix.** A cut also names the fingerprints if requests were refused and a node can have used up its share.

**Cost.** None.

**Tests.** `TestARefusalForOneNodesShareNamesTheFingerprints` in `internal/edge/leader`, which failed before.
