# L86: a restored center's last windows can be short with no mark until it hears the region

**Status:** open. It is what the fix of [L85](L85-restored-center-unmarked-until-delivery.md) left.

**Found by** the model that made that fix.

**How it shows.** For a few seconds, or for as long as the link is cut, windows from before the backup lack their late spans with no mark. If the shipper's node has restarted too, that lasts until the next delivery. The windows after them are pending.

**Likely cause.** The answer is the one that the center gave at the time of the backup, and only the region knows that more was confirmed. A copy of files shows as one, so the center could mark all history until it hears.
That would also mark every center that was only moved, and would not cover a snapshot of a device. It was not tried.

**Tests.** `TestARestoredCenterMarksItsWindowsBeforeItHearsTheRegion` in `internal/center/ledger`.
