# N3+: a slow value whose spans came late is blamed in the wrong window

**Status:** open. It is what the fix of [N3](N3-values-cross-windows.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Its own window listed nobody. A later one, whose p99 was 12 ms, listed it with a p99 of 124 ms.

**Likely cause.** A model's slow values go to the range that has most of its spans.

**Tests.** `remainders/slow_value_in_wrong_window` in `test/cases`.
