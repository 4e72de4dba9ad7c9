# W1073: if all edges are stopped together behind a balancer, a window lacks seconds of spans and shows as complete

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** A wrong answer with no mark. Plain use is enough, since every upgrade does this. It takes a window that ends during the stop delay, which is about one upgrade in ten.

**Promise.** A window that may lack data says why, and only an outage of under 2.5 s is not marked. The upgrade guide says that the windows around the restart are marked.

**How it showed.** Each edge fails `/readyz` at SIGTERM and closes its HTTP connections, so the balancer has nowhere to send. The region counts the 7 s of `stop_delay` as up. With default settings, a sender was turned away for 5.4 s of a window that has no mark. None of those spans was acknowledged. A balancer that is slower to notice loses less, and a longer `stop_delay` loses more.

**Cause.** `edge/serve.go` tells only `/readyz` that the node is stopping. The leader does not count the seconds in which no edge is ready.

**Runs.** `stop_delay_outage_unmarked`, 3 of 3 runs. With `stop_delay: 0s` the window is marked.

**Tests.** `upkeep/stop_delay_outage_unmarked` is expected to fail.
