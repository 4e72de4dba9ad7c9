# G36: the service graph took back windows after a cut

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is what the fix of [G29](G29-graphs-withhold-applied-windows.md) missed.

**How it showed.** With windows of 5 s, the graph's end moved back by one or two windows after 5 cuts of 5. With default windows it did not show.

**Cause.** Once its first unjoined window was overdue, a graph went on to all that was delivered. When the joins moved on by a window, it waited for them again. The ledger records when deliveries were overdue, but not when joins were.

**Fix.** A graph goes on past all joins only while a region's deliveries are overdue. Otherwise it takes each unjoined window when that one is overdue, which time cannot undo (`onceJoined` in `prom/graph.go`).

**Cost.** While joins are stuck and deliveries are not, a service graph is two to three minutes behind. Rules are not.

**Tests.** `TestAGraphGoesOnWithoutJoinsOnlyForTheWindowsThatAreOverdue` in `internal/center/prom`, which failed before.
