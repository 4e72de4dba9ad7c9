# W1004: a graph of calls jumps ahead after a delivery, and then takes those windows back

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the core, who recorded clients under faults, on 0ab53f81.

**How bad.** A broken promise and a nuisance. Plain use is enough. Release 1672ed94 has it too, though G29 is called fixed.

**How it showed.** A caller's spans come 30 s late and name their callee by its address. For about a second after each delivery, a graph of that edge ends two windows later, and lacks the note about late spans. It then goes back. In a recorded run the graph of all edges did so twice.

**Promise.** A graph "never takes back a window that it has shown" (promql.md, The present).

**Cause, by reading.** `everWhole` in `internal/center/prom/graph.go` works out past ends from each model's lateness. For calls that changes when the model's joins are filed. Until then the newest model has no late calls on the edge, so nothing seems late.
There is a second way, seen in one recorded run and with no script. While the mark `unread` is on a region's windows, `measure` in `query/lateness.go` takes them all for an outage. A graph of spans then went back by 30 s.

**Runs.** `service_graph_takes_back_windows`. It showed in 3 of 3 runs.

**Tests.** `core/service_graph_takes_back_windows` is expected to fail.
