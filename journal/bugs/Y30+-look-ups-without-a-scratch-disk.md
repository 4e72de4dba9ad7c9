# Y30+: without its scratch disk, a shard asks every old file for a span with a bad clock

**Status:** open. It is what the fixes of [Y30](Y30-duplicate-in-flood-of-late-spans.md) and [Y140](Y140-random-clock-merges-group-by-group.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it would show.** While the scratch disk is full or fails, a sender whose clock stands still or is random could keep the region from committing, as in [L40](L40-duplicate-behind-late-trickle.md). No count is wrong.

**Cause.** Old fingerprints are [merged](../merging-old-fingerprints.md) on that disk, and look-ups have no other bound.

**Tests.** None. It was only read, and no test has been written yet.
