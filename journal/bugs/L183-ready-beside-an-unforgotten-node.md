# L183: a new disk can be ready too soon while a drained node is stopped but not forgotten

**Status:** open.

**Found by** a model's reading of [the rule for when a node may go](../when-a-node-may-go.md). It has not been reproduced.

**How it would show.** An operator drains a node and stops it, but does not forget it. Then the group loses etcd's data, and a machine is replaced. After 10 s the new disk passes `/readyz`, whether or not files that lost their names have two copies. If the next machine is replaced at once, those files can be lost, in marked windows.

**Cause.** `custody.Ready` lets a new disk serve while any member is absent, because the operator is then waiting for that member anyway. But nobody waits for a node that was drained on purpose.

**What a fix needs.** An absent member that is draining should not count as awaited. If its drain was unfinished, though, the new disk would then never be ready. That was not tried.

**Tests.** None yet. `TestANewDiskCountsNoCopyOnANodeThatWasToldToGo` in `internal/node` has the set-up, with the drained node still running.
