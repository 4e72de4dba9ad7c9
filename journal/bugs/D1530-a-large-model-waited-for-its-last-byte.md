# D1530: the center began on a large model only once all of it had come

**Status:** fixed.

**Found by** a run of one region of 83 edges at 1.5 million spans/s, whose data was over 180 s old.

**How it showed.** A model of 92 MB took 28 to 30 s to cross the link. The center, of 8 cores and 16 GiB, was idle meanwhile, and then took 14 to 26 s more. A model of 500,000 spans/s takes 3 to 5 s after its last byte.

**Cause.** Half of the memory for summing is for models that are still crossing, and a second such model may borrow from the other half. This model needed over 4 GiB by its estimate, which fitted neither half, so both tries failed.

**Fix.** Such a model takes all of the first half and borrows the rest, under the same rules as any loan. One that needs more than both halves still waits for its last byte, so that a slow link cannot keep a node over its memory.

**Tests.** `TestAModelThatNeedsOverHalfOfTheMemoryIsPreparedToo` in `internal/center/ledger`. The run on 83 edges was not repeated for it.
