# D2+: the merge's flat table of calls is not charged

**Status:** open. It is what the fix of [D2](D2-merge-out-of-memory.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** It is bounded only by a slot's spans.

**Likely cause.** The table is neither charged nor folded.

**Tests.** None. It has not been reproduced.
