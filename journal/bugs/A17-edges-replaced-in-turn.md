# A17: replacing edges in turn loses the spans of open windows

**Status:** fixed.

**Found by** an independent test of A8's fix, run by a model.

**How it showed.** Three edges were replaced one at a time, each after all were ready. Acknowledged spans of the open windows were lost. It was what was left of A8.

**Cause.** `/readyz` counted the copies of stored files, but not of segments.

**Fix.** An edge that starts empty is not ready while a segment from before its start could gain a copy (`edge/segment/health.go`). One that kept its disk waits only for the segments that have lost a holder for good.

**Cost.** A replaced edge is ready some seconds later. It takes data meanwhile.

**Tests.** `TestReplacingNodesInTurnOnceEachIsFilledLosesNothing` and `TestARestartedNodeIsFilledAtOnce` in `internal/edge/segment`. They use the new method, so what failed before is the finder's script, which now passes.
