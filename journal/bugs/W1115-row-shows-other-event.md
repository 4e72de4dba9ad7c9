# W1115: a row shows the value of another event than the one that matched

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer.

**Input.** Six spans record `Timeout` and then `CardDeclined`. The query is `{ event.exception.type = "CardDeclined" }`.

**Expected.** Each row has `CardDeclined`, alone or among the span's other values.

**Got.** All six rows say `Timeout`. Traces Drilldown's tab Exceptions selects the type and the message. If the first exception has no message, it gets the first one's type with the second one's message. The sums count the same spans under the last type.

**Cause.** `matcher.row` in `tempo/match.go` takes `values[0]` for each field.

**The kind.** A field can have several values on one span, and the answer shows one without regard to the query.

**Tests.** `public/row_shows_other_event` is expected to fail.
