# Y1093: searches of a ring that holds large requests take an edge past twice its memory

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Crash of edges under a limit on memory, caused by readers. Every edge of every region runs each search. Plain use is enough, but it takes many searches at once.

**How it showed.** A Collector's default batch of 8,192 spans, at the design's 4 kB a span, is about 29 MB. An edge of 512 MiB took twenty of those within its budget.
Then 32 searches with `contains`, half of the 64 that a region admits, took it to 923 and 1,143 MiB, and 40 to 1,382. Twelve took it to 578. With the same spans in batches of 256, it stayed at 481.

**Promise.** "An edge keeps its live data within 11/16 of `memory_bytes`", and "A search gives way to a region's other work". D19 and D2+ do not cover searches.

**Cause, by reading.** `Ring.eachRecord` (`edge/ring/scan.go`) reads at least one whole record before it waits for its turn at a core. Each waiting search so holds a request of up to 64 MiB, and nothing charges that.

**Runs.** `searches_pass_edge_memory`: 2 runs of 2.

**Tests.** `extremes/searches_pass_edge_memory` is expected to fail.
