# N10: a brief value is spread over its window

**Status:** open.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it shows.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time.

**Likely cause.** A span's values are counted for the whole window, and dealt to any span of their row.

**Tests.** `TestABriefValueRegeneratesWhenItOccurred` in `internal/model/regen`.
