# F14: adjoining exports do not add up

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With `errors=true`, 100 requests that crossed a window's end were exported without their roots, even in one export if its models were large.
With no filter, 20 long jobs were 40 traces in two adjoining exports.

**Cause.** An export is made in parts, and the filter saw only the spans of one part. The long jobs are [F8](F8-far-pieces-unjoined.md).

**Fix.** The filter judges the whole trace, and the range only decides which of its spans are written. So a filtered export follows the links of each cut piece in its range (`model/regen/across.go`).

**Cost.** It reads every group of its range, where it read only its service's. It still deals only the blocks of traces that may match.
On a small, heavily cut workload, one service's export went from 0.2 s to 6 s, which is nearly the time of all services. Most of that is looking up keys.

**Tests.** `TestATraceIsTheSameInEverySearchLookUpAndExport`.
