# P2: `minDuration=1s` missed spans of exactly 1 s

**Status:** fixed.

**How it showed.** Of 10 spans of exactly 1 s, a search from 1 s found none. A bound that is not round, such as 123 ms, lost some of its spans at either end. Exports did the same.

**Cause.** A model keeps a duration's bucket, and regeneration draws a duration from all of that bucket. The filter then judged the drawn one. A round bound is the top of its bucket, so nearly every draw lay below it.
A special case widened ranges that were narrower than two buckets, and no others.

**Options.**

| | Result |
|---|---|
| **Judge the bucket** | No span is missed. One that was up to 1.1% outside a bound can be taken |
| Draw the round bound itself in its bucket | The trace would show exactly 1 s. But it helps round bounds only, and children at the top of their buckets may no longer fit their parents. Not built |
| A bucket of its own for each round duration | Exact for round bounds. It needs about 200 more buckets, and changes every stored histogram's numbers. Not built |

**Fix** (`wantsDuration` in `model/regen/search.go`). A span passes if its bucket has any duration within the bounds. It is the span's own bucket, so old and coarsened models are covered. The special case is gone.
In the center's own API, `max_duration=0` now selects the spans that took no time. It was ignored.

**Cost.** A trace that is found from 1 s may show 997 ms. A real span of 999 ms is found too, since no model tells it from one of 1 s.

**Tests.** `TestABoundOnDurationTakesTheSpansThatLastedExactlyThatLong` in `internal/center` failed before. The oracle of `TestSearchesFindWhatAFullScanFinds` now judges by buckets too.
