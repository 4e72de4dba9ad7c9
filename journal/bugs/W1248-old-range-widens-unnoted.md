# W1248: TraceQL's metrics and the `compare` routes widen an old range with no note

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** A count can be many times too high, and does not say so. Plain use, for any range over 14 days old (2 days for values) that cuts a step. Five hours of `compare/values` gave a whole day's 1,439 spans for 300.

**Promise.** `history.md`: "Every interface reads history as it reads the present", and a widened "answer has the note `widened`".

**How it showed.** A range with 100 spans gives 1,100 in `/tempo/api/metrics/query`, `compare/spans` and `compare/values`. Neither body nor headers speak of widening. `operations` has the note. The UI asks for its own note, but scripts and Grafana get none.

**Runs.** `old_range_moves_unnoted --traceql` and `--compare`: 2 of 2 each, and all 23 and 42 cut ranges of a random run. The controls pass.

**Cause, probably.** The `compare` answers have no field for `Coverage.Notes` (`center/analysis`). Tempo's metrics align the range to the stored steps before they read it, so the read finds no cut.

**Tests.** `bucket/old_range_moves_unnoted` is expected to fail.
