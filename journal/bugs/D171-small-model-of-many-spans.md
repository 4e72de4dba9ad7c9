# D171: a small model of many spans took far more of the center's memory than it asked for

**Status:** fixed. Releases had it in a milder form.

**Found by** an independent test of version 7 of the model, run by a model.

**How it showed.** Making the query index of 12 million spans in one shape took hundreds of MB, but asked for a few. So the center would sum many such models at once, as it does after a cut.

| Peak of the live heap, and `TallyBytes`, in MiB; one run each | 1672ed94 | Version 7 before | Now |
|---|---|---|---|
| No value varies | 115, 1 | 295, 2 | 59, 321 |
| 50 tenants and 3 pods | 376, 99 | 332, 44 | 309, 338 |
| A reference minute of 6 million spans | 311, 326 | 388, 413 | 346, 436 |

**Cause.** The estimate counted at most one span for each byte of the file, and took any others for flat. But a span of a common shape takes under a bit there, and 24 bytes or more while values are arranged.
Those were also spent on spans that had no choice of values.

**Fix.** The estimate counts every span, unless the model has no trees. A class whose values do not vary keeps one span of each path.

**Cost.** The index does not say how many spans are flat, or have values that vary. Such models now ask for more than they need, so fewer are summed side by side.

**Tests.** `TestASmallModelOfManySpansTakesAboutTheMemoryThatItAsksFor` and `TestSpansThatAllHaveTheSameValuesTakeNoMemoryForThem` in `internal/center/query` failed before.
