# P41: TraceQL matched a trace by the part of it that could be fetched

**Status:** fixed.

**Found by** the check of the fix to [P40](P40-found-trace-hides-what-it-lacks.md), which only added a warning.

**How it showed.** With one region cut off, `{ traceDuration < 100ms }` listed a longer trace, whose root was in that region. `count() < 3`, `avg(...)` and `!(rootName = ...)` could do the same.

**Cause.** Most conditions that hold for some of a trace's spans hold for all of it. These do not, and the search took the spans at hand for the whole trace.

**Fix.** A query is about the spans that were acknowledged before it began. If some of those may not have been fetched, the trace is listed only if it would match with any further spans.
Its duration is then a lower bound, and a missing root is unknown. An aggregate must be one that more spans cannot undo. The answer says that traces were left out, names one, and gives the reason.

A search fetches only what arrived within 15 minutes of the match. An older trace that lacks a parent, or the consumer of a message, now counts as partly fetched too.

| Option | Why not |
|---|---|
| Leave out every partial trace | During a cut, an order id would find nothing, though its span is at hand |
| Take any trace with a missing parent for partial | Where browsers start the traces and send no spans, no average could ever be asked for |
| Take any trace of the last 15 s for partial | All that was acknowledged has been fetched. Its warning already says that more may be on its way |

**Cost.** A partial trace that matches is matched twice.

**Tests.** `TestAPartialTraceMatchesOnlyIfItsOtherSpansCannotMatter` in `internal/center/grafana/tempo`.
