# D104: closing and repairing segments could use up a disk's reserve

**Status:** fixed.

**Found by** a simulation of full disks on unreleased code (commit b28d206d).

**How it showed.** In a quarter of those runs some edge was far into its reserve, and once it had no byte free. Nothing was lost.

**Cause.** A copy that closes a segment was not checked for room, and copies that were made side by side each found the same room free.

**Fix.** The copies under way count as stored. One that closes a segment may still pass the node's budget, but takes only a sixth of the reserve, or [a quarter of what is free](Y61-short-disk-keeps-segment-open.md).

**Cost.** If no other disk has even that, a segment with one copy stays open until one has.

**Tests.** `TestFillsThatBeginTogetherLeaveRoomForCommits` in `internal/edge/segment`.
