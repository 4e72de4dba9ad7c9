# V26: no flag says that regenerated spans may pair values that never met

**Status:** open. It was also reported as S12.

**Found by** a model's reading of the documents.

**How it shows.** 36% of one workload's spans had such a pair. Keeping all pairs would not fit the link, but the flag is missing.

**Likely cause.** Keys are counted apart, and no answer passes that on. `tracefold.coarsened` would not do, as it would be on most spans of a healthy window and hide the real losses. It takes a new tag.

**Tests.** `TestASpanWithValuesThatNeverMetIsFlagged` in `internal/model/regen`.
