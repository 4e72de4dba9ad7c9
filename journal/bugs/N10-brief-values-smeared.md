# N10: a brief value is spread over its window

**Status:** open.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it shows.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time.

**Cause.** A span's values are counted for the whole window, and dealt to any span of their row. Only a trait is tied to a tree, and so to a time.

**What is fixed.** A shard notices when a row goes from one steady value of a key to another, and keeps that key as a trait of the service for the rest of the window (`TestABriefValueRegeneratesWhenItOccurred`).

It also notices a change between one value and a mix: a run that is four times as long as the 16 before or after it together (`TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred`).

**What is left.** It misses a value that few requests have for a while, such as one in 100, and the first few spans of a mix that begins within a window. A flag would have to know which values a tree vouches for, and the guide does not keep that. A busy shard also looks at one trace in 32, so it is late to notice a change in a quiet row.

**Tests.** `TestABriefValueOfFewRequestsRegeneratesWhenItOccurred` in `internal/model/regen`.
