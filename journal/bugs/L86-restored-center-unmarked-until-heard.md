# L86: a restored center's last windows can be short with no mark until it hears the region

**Status:** fixed. It is what the fix of [L85](L85-restored-center-unmarked-until-delivery.md) left.

**Found by** the model that made that fix.

**How it shows.** For a few seconds, or for as long as the link is cut, windows from before the backup lack their late spans with no mark. If the shipper's node has restarted too, that lasts until the next delivery. The windows after them are pending.

**Cause.** Only the region knows that more was confirmed, and its shipper knew that only of its own run.

**Fix.** A center that starts from copies of its files marks each region's last day, until that region delivers or says what was confirmed to it. A shipper that starts with an empty spool knows that every sealed window was confirmed.

**What cannot be known.** A center whose devices were all put back by snapshots has the same bytes, inodes and times as one that lost power at that moment. With the link cut, it gets the same input too, so it must give the same answer.
That answer is the one that it gave then: later windows are pending, and their models may have late spans, as during any cut. To mark it would mark a day of history at every restart.

**Cost.** A center that was only moved shows those marks until each region's next heartbeat. They stay for a region that never reports again.

**What went wrong first.** The marks went by the revision of the last heartbeat, which the keeper also rewrites for a silent region. An independent test, run by a model, saw them vanish after 11 s. They now go by a key of their own.
The same test then found that an upgrade marked a silent region's last day if c298602d had ever started from a copy. Only a start by a later release counts now (`TestACenterThatAnEarlierReleaseMovedMarksNothing`).

**Tests.** `TestARestoredCenterMarksItsWindowsBeforeItHearsTheRegion` in `internal/center/ledger`, and `TestARegionTellsACenterWhatItHasForgotten` in `internal/link`.
