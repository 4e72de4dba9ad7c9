# W103: an outage does not mark the windows of a few late spans

**Status:** open. It is what the fix of [I7+](I7+-outage-refuses-late-spans.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** 12 of each window's 112 spans came four windows late, in five models. An outage turned them away, and their windows show as complete. No acknowledged span is lost.

**Cause.** The ledger knows lateness only for a whole region. It takes under 10 spans a window for chance, and under 100 too until eight models have had them, unless they are a quarter of all.
A lower bar would have stragglers mark the ten minutes before every outage. Spans that never came leave no other evidence.

**Why every bar leaves such a case.** An outage records nothing of what it turned away. A region whose late spans were refused, and one whose late sender had stopped, have stored the same bytes, so the mark is always a forecast from the models before.
Whatever evidence it asks for, a service that has been late for one model less is missed, down to one whose first late spans are those that were refused. The only rule that misses none marks the 24 hours before every outage, nearly always falsely.
The outage's own windows are marked, and a sender that retries loses nothing.

**What was tried.** The rule of eight models narrowed the bug, which at first took any number under 100. Each service's own lateness might narrow it further, but the ledger would have to read sums to book an outage.

**Tests.** `TestAnOutageMarksTheWindowsOfAQuietLateService` in `internal/center`.
