# Y1094: a few large searches for regenerated traces take the center past twice its memory

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Crash under a limit on memory, caused by readers. It takes traces of many shapes, and several searches at once with a high limit.

**How it showed.** A gateway's traces each make 19 calls among 2,000 services, at 29,000 spans a second. A center of 512 MiB applied those windows within its budget.
Twelve searches of Jaeger's API for 1,000 traces then took it to 1,135 MiB, though ten of them were refused with 503 for lack of memory. Eight took it to 851 and 1,218, and forty to 1,451. With a limit of 100, eight did no harm.
In one run with forty, the center also lost touch with its own etcd, and ended the region's link session.

**Promise.** A query takes at most a quarter of `memory_bytes` (`limits.md`). D13 and Y10 are called fixed, and D2+ and D58+ do not cover this.

**Cause.** A search is charged only for the traces that it has found. Each also has its own caches of decoded groups and dealt blocks, which are not charged, and whose bounds (`cacheLimits` in `model/regen/engine.go`) do not shrink with `memory_bytes`.
A heap profile had 1.2 GB, mostly in `group.list`, `assigned.findRecipients`, `Table.Assign` and `source.op`.

**Runs.** `trace_searches_pass_center_memory`: 2 runs of 2.

**Tests.** `extremes/trace_searches_pass_center_memory` may fail. It passes the script's bound of one and a half times in only some runs: 765 and 1,130 MiB in two.
