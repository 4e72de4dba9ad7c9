# G37: calls whose keys an earlier release gave up were missing, unmarked

**Status:** fixed: what cannot be known is marked. It is what the fix of [F3](F3-services-under-a-flat-gateway.md) missed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A region of 2416ff7 coarsened a window to fit its spool during a cut. After the upgrade that window had 66 of its 350 calls to another region, with no mark in `edges`, PromQL or Jaeger. With the fix all three mark it, and none of the windows that had all their calls.

**Cause.** The mark rests on flags that name each service which lost keys. A model before version 4 has none. It flags only the service that starts or pays for the trees, with `rare shapes` or `joins of cut trees`.

**Fix.** In such a model, those two flags stand for keys that any service may have lost (`query/lostkeys.go`). Sums say which flags are of such a model, and roll-ups keep that.
The window's whole graph is marked. One service's calls are marked if it is flagged, or its spans and calls do not tally.
An old center did not count fragments without a parent. So an adjoining window of its time is marked if a service with fragments there has more requests than callers.

**Cost.** An old window with flat trees is marked even if none of them was cut: its sums do not say. A query beside one reads its neighbours' lists of cut calls.
In an old center's data, a callee that ended two or more windows from its flat caller is not marked in its own window, only in the caller's.

**Wrong at first.** Marking every adjoining window with fragments marked one that had all its 420 calls. To read only `joins of cut trees` would have missed the case above, which had only `rare shapes`.

**Tests.** `TestCallsWhoseKeysAnOldModelGaveUpAreMarked` in `internal/center/query`, which failed before. It has models and a center's data from 2416ff7, whose shard was made to count as full for one minute.
`TestFlatTreesWithoutCutCallsMarkNoCalls` there holds that new models gain no mark.
