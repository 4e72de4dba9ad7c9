# V26: no flag says that regenerated spans may pair values that never met

**Status:** fixed. It was also reported as S12.

**Found by** a model's reading of the documents.

**How it shows.** 36% of one workload's spans had such a pair. Keeping all pairs would not fit the link, but the flag was missing.

**Cause.** Keys are counted apart, and no answer passed that on. `tracefold.coarsened` would not do, as it would be on most spans of a healthy window and hide the real losses.

**Fix.** A regenerated span has `tracefold.unpaired` if its values were dealt from more than one set of counts. The model cannot know which of those pairs met. Models of version 2 are dealt in another way, and get no tag.

**Cost.** One more attribute on each such span in answers.

**Tests.** `TestASpanWithValuesThatNeverMetIsFlagged` in `internal/model/regen`.
