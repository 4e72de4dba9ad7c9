# N3: late and timely spans trade attribute values

**Status:** fixed.

**Found by** a model's reading of [G26](G26-first-values-among-late-spans.md). The random test of unknowns had met it too, with seed 42022 (R3).

**How it showed.** One window had only the values `old…`, and a later one only `new…`. The first came late, in the model of the second. An export of either window had about half of the other's values, 495 of 1,000, with no warning.

**Cause.** A model counted a row's values over all its windows together. Regeneration dealt them to the row's spans whatever their window, and a search then worked out when that might matter.

**Fix.** The window is part of a class, as the caller is. Regenerated spans, searches and counts by value are all exact for each window. The warning remains only for the models of earlier releases, which cannot be mended.

| How a span's window reaches the slot's owner | Result |
|---|---|
| A field in each span's record | Not built. The owner would have to sort each form's spans by window, and it holds pointers into them |
| A form for each window | Chosen. A record does not change. A shard keeps the state of a form's last window in place, and swaps in another's when a span needs it |

Causes are still found over all of a row's windows together, so a file of many small windows keeps its evidence. Their durations are therefore not by window.

**Cost.** 76 kB of a reference minute and 164 kB of fleet's, which is 0.9% and 1.6% of their attributes. Swapping forms took 1 to 2% of a shard's fitting in profiles. A backfill that spreads a row over many windows pays for a form and a class in each.

**Tests.** `TestValuesStayInTheirWindows` in `internal/model/regen` fails on 732badbd, with trees, without traits and flat. So do the script `values_cross_windows`, and seed 42022 of `test/unknowns`, which is now a fixed run.
Two tests in `internal/center` that wanted the warning now want the right answer without one. No test shows the warning on an old model.
