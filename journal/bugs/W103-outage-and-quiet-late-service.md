# W103: an outage does not mark the windows of a few late spans

**Status:** partly fixed. It is what the fix of [I7+](I7+-outage-refuses-late-spans.md) left.

**Found by** the test of that fix, written by a model.

**How it showed.** 12 of each window's 112 spans came four windows late, in five models. An outage turned them away, and their windows showed as complete. No acknowledged span was lost.

**Cause.** The ledger took under 100 late spans a window for chance until eight models had had them, unless they were a quarter of all.

**Fix.** Ten spans that are equally late in each of the last three models are enough. That one rule replaces two.

**Cost.** A lateness that lasted three to seven models, and ended just as the outage began, now marks windows that lack nothing.

**Why every bar leaves some case.** An outage records nothing of what it turned away. A region whose late spans were refused, and one whose late sender had stopped, have stored the same bytes, so the mark is always a forecast from the models before.
Whatever evidence it asks for, a service that has been late for one model less is missed, down to one whose first late spans are those that were refused. The only rule that misses none marks the 24 hours before every outage, nearly always falsely.
The outage's own windows are marked, and a sender that retries loses nothing.

**Checked by another model,** which agrees for lateness that is new, but not for the rest. The models before the outage did show the case above, and it made the fix.

**What is left.** They also show a service with under ten spans a window that is always late, or one that is over ten minutes late. The ledger knows lateness only for a whole region, where a lower bar would have stragglers mark the ten minutes before every outage.
Each service's own lateness would tell those apart, but the ledger would have to read sums to book an outage.

**Tests.** `TestAnOutageMarksTheWindowsOfAQuietLateService` in `internal/center` failed before. `TestAnOutageMarksTheWindowsOfAFewSpansThatAreAlwaysLate` is expected to fail.
