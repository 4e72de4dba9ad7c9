# W103: an outage does not mark the windows of a few late spans

**Status:** fixed. It is what the fix of [I7+](I7+-outage-refuses-late-spans.md) left. A wider case was reported as W103+.

**Found by** the test of that fix, and by an independent test of the first fix of this. Models wrote both.

**How it showed.** 12 of each window's 112 spans came four windows late. An outage turned them away, and their windows showed as complete.
After the first fix, so did those of a service with 40 spans a window that came two to nine windows late, and of one that sent every third window. No acknowledged span was lost.

**Cause.** The ledger wanted ten spans that were equally late in each of the last three models, and looked back ten minutes. It also did not see the models of the same delivery, or an outage that began while a model waited for its seal.

**Fix.** A lateness that is frequent, or due by its schedule, is expected to go on however few its spans (`ledger/outages.go`). A region tells the center of an outage in a window's grace,
and marks that window if its own spans usually still come then. See [the options](../outage-marks.md).

**Cost.** Regular stragglers have their windows marked too, and so has a lateness that ended just as the outage began.

**What no rule can mark.** An outage records nothing of what it turned away. A region whose first late spans were refused, and one that had none, have stored the same bytes.
The only rule that misses nothing marks the 24 hours before every outage, nearly always falsely. So a lateness needs two earlier models, and [the promises](../../docs/reference/promises.md#what-is-not-promised) say so.

**Tests.** `TestAnOutageMarksTheWindowsOfAFewSpansThatAreAlwaysLate` in `internal/center` failed before. See also `TestAnOutageMarksTheWindowsThatAModelUsuallyAddsTo` in `internal/center/ledger`,
and `TestAnOutageInAWindowsGraceMarksItIfItsSpansUsuallyComeThen` in `test/sim`.
