# Y30: a duplicate of a late span can count twice in a flood of late spans

**Status:** open. It is what the fix of [L40](L40-duplicate-behind-late-trickle.md) left.

**Found by** the model that fixed L40, from the code.

**How it shows.** A span first comes after 8 other windows have had spans of the same seconds, and again after 32 more such windows are over 16 minutes old. If late spans or a clock that stands still have used up the shard's time for look-ups, it counts twice.
Its window is marked, as is that of a late span that comes once at such a time. The mark used to be missing with short windows and a fast clock.

**Cause.** Each window has its own files, so the cost of a look-up grows with the windows that have the span's moment. Merging old fingerprints by their moments would end that.

**Considered, and not built.** To wait for the look-ups, or to set such spans aside, lets one clock that stands still stop the region or fill its disks, as that cost never falls. Filters of every old file in memory grow with the flood, and a span must still ask each. So only the merge is left, which is a new kind of stored file.

**Tests.** `TestADuplicateIsFoundInAFloodOfLateSpans` in `internal/edge/dedup`.
