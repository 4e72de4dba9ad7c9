# N10: a brief value is spread over its window

**Status:** open.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it shows.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time.

**Cause.** A span's values are counted for the whole window, and dealt to any span of their row. Only a trait is tied to a tree, and so to a time.

**What is fixed.** A shard notices when a row goes from one steady value of a key to another, and keeps that key as a trait of the service for the rest of the window (`TestABriefValueRegeneratesWhenItOccurred`).

**What is left.** It misses a value that only some requests have for a while. A busy shard also looks at one trace in 32, so it is late to notice a change in a quiet row.

**What failed.** We also had a shard notice a change between one value and a mix, which passed the test. An independent test of that, run by a model, showed that a busy service's mix then used up the shard's 65,536 guessed traits, so 330 of another service's 600 tasks got the wrong tenant.
A key also remembers only one service that switched, and a mix took that from another. It was undone. Both limits would have to be kept by service first.

**Tests.** `TestABriefValueOfSomeRequestsRegeneratesWhenItOccurred` in `internal/model/regen`.
