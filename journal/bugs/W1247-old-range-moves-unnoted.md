# W1247: PromQL moves a range in old history to later times, and gives no note

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** A wrong count that does not say so. Plain use: `increase(x[1h])` over 35 days back, or `increase(x[1d])` over 90 days back, at any time that is not on the step's boundary. `offset` and graphs read the same way, by reading.

**Promise.** `history.md`: "A range that starts or ends within a stored step is widened to the whole step, and the answer has the note `widened`. PromQL's `increase` is then the widened range's rate, times the range that you asked for."

**How it showed.** 100 spans end at 18:10 and 1,000 at 19:50. `increase(...[1h])` at 19:05 gives 1000, with no note: it lacks all 100 spans of the range, and has only those from 45 minutes after it. `operations` gives 1,100 with the note.

**Runs.** `old_range_moves_unnoted`: 2 of 2, and twice in other runs. The control passes. It uses short ages, and starts its own nodes with their clocks ahead.

**Cause.** `newGrid` (`center/prom/storage.go`) rounds the time up to the stored step, and `since` counts the range back from that rounded end. So the range is moved, not widened. `noteWidening` (`prom/read.go`) tests the rounded slot and not the time that was asked for, so it finds no cut whenever the range is whole steps long.

**Tests.** `bucket/old_range_moves_unnoted` is expected to fail.
