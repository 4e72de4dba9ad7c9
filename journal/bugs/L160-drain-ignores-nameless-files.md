# L160: `drain` and `forget` let the only copy go, just after a voter was replaced

**Status:** fixed.

**Found by** an independent test of 1672ed94, run by a model.

**How it showed.** The voter of a center of two was replaced. Once it was ready, `drain` said that the other node may go, and `forget` agreed. All earlier history was lost: 3,420 of 8,080 spans. A region with a cut link lost 1,220 of 8,120.

**Cause.** Both commands counted only the files that etcd lists. The voter had taken the names with it.

**Fix.** Each node keeps an inventory of what else it holds, and hands its nameless files over to others. [One function](../when-a-node-may-go.md) judges both lists for `drain`, `forget`, `leave` and readiness. The same steps then lost none of 8,240 spans, and none of 8,360 in a region.

**Cost.** `forget` wants `--accept-loss` for a node that stopped before it could list its files, or that has been away since the group lost etcd's data.

**Tests.** `TestANodeWithNamelessFilesGoesOnlyOnceAnotherHasThem` and `TestANodeThatNeverListedItsFilesIsNotForgotten` in `internal/node`, and `TestAnOperatorsStepsLoseNothing`.
