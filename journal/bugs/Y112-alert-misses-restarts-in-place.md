# Y112: the alert on restarts missed those within one process

**Status:** fixed.

**Found by** an independent test, run by a model, by reading.

**How it showed.** `TracefoldNodeRestarting` says that a disk may be failing. But a node whose etcd fails a write starts again by `exec`, and a rejoin keeps the program running. Neither changes `process_start_time_seconds`, which the alert read.

**Fix.** `tracefold_start_time_seconds` is set each time that a node begins to join its group, and the alert reads that. A node that keeps waiting for its disk, as in [L140](L140-passing-disk-fault-ends-node.md), serves no HTTP, so `TracefoldNodeDown` covers it.

**Cost.** Three starts of a group within 15 minutes now raise this warning on the nodes that ran through them.

**Tests.** `TestARestartWithinOneProcessShowsInTheMetrics` in `test`, and the last case of `deploy/alerts_test.yaml`.
