# W103: an outage does not mark the windows of a few late spans

**Status:** open. It is what the fix of [I7+](I7+-outage-refuses-late-spans.md) left.

**Found by** the test of that fix, written by a model.

**How it shows.** 12 of each window's 112 spans came four windows late. An outage turned them away, and their windows show as complete. No acknowledged span is lost.

**Cause.** The ledger knows lateness only for a whole region. It takes under 100 spans a window for chance, unless they are a quarter of all, or stragglers would have every outage mark the ten minutes before it.

**What a fix needs.** It needs each service's lateness when an outage is booked. That has not been tried.

**Tests.** `TestAnOutageMarksTheWindowsOfAQuietLateService` in `internal/center`.
