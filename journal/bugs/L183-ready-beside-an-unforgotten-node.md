# L183: a new disk could be ready too soon while a drained node was stopped but not forgotten

**Status:** fixed.

**Found by** a model's reading of [the rule for when a node may go](../when-a-node-may-go.md), and then reproduced in virtual time. It needed no loss of etcd's data, as the reading had supposed.

**How it showed.** An operator drained a node and stopped it, but did not forget it. Then a machine was replaced. After 10 s the new disk passed `/readyz`, whether or not all files had two copies. If the next machine was replaced at once, those files could be lost.

**Cause.** `custody.Ready` lets a new disk serve while any member is absent, because the operator is then waiting for that member anyway. But nobody waits for a node that was drained on purpose.

**Fix.** An absent member that is draining is not awaited, unless some file is only on it. An edge remembers how many members its region had before a loss of etcd's data, and now also how many of those were draining.

**Tests.** `TestANewDiskCatchesUpThoughADrainedNodeIsStillAMember` in `internal/node`, and `TestTheRememberedSizeLeavesOutDrainingNodes` in `internal/edge/segment`.
