# N3+: a slow value whose spans came late is blamed in the wrong window

**Status:** fixed. It is what the fix of [N3](N3-values-cross-windows.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Its own window listed nobody. A later one, whose p99 was 12 ms, listed it with a p99 of 124 ms.

**Cause.** A model's slow values went to the range that had most of its spans.

**Fix.** The model counts each slow value by window and band of duration, so the center judges it again in the range's windows and in the others. The edge's verdict stands only where the others cannot have made it.
If only that value's spans were late, they are compared with the other values in the model's other windows.

**Tests.** `TestASlowValueIsBlamedInTheWindowOfItsSpans` in `internal/center`; `remainders/slow_value_in_wrong_window` in `test/cases`.
