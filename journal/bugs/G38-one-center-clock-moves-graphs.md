# G38: one center node's clock moved the end of its graphs

**Status:** fixed. It is what the fix of [G29](G29-graphs-withhold-applied-windows.md) missed.

**Found by** an independent test of the core under faults, run by a model, as a lead. It was confirmed in a simulation, not on real processes.

**How it showed.** One of three nodes was 40 s ahead, and one region's window was slow. That node gave a graph of 4 points, and the next gave 2.

**Cause.** Each node judged by its own clock which region was overdue, and so held no graph back. The times of deliveries and heartbeats in the ledger were each of the node that took them, and rules and the mark of a silent region compare those with the present.

**Fix.** All of these use the center's time, which is the median of its nodes' clocks (`center/clock.go`). A node reads the others' every 2 s, and carries each reading on by its monotonic clock, also while that node is away.

**Considered.** Taking the time from the ledger's last heartbeat needs no calls, but would put every node on the wrong clock whenever a region's link ended there.

**Cost.** One small call to each other node every 2 s. A node within a second of the median keeps its own clock, so two nodes can differ on a graph's end for that long.
So does a node that has just started, until its first reading, and one that has heard only one other: two clocks do not say which is wrong.
The clock that regions are told, the times of real traces and Jaeger's default ranges are still each node's own.

**Tests.** `TestOneCenterNodesClockChangesNoAnswer` in `internal/center` holds graphs and rules against a run with right clocks. It fails if each node uses its own.
