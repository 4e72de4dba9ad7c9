# A10: late spans never show after a restore

**Status:** open.

**Found by** a model's reading of this journal ([ledger](../ledger.md)).

**How it shows.** A span that ends before the break in a region's chain, and is sent after it, is acknowledged and shipped, but is in no answer.

**Cause.** No model may add to a window across a break (`center/ledger/booking.go`), for fear of duplicates. If only the center was restored, the region still knows its duplicates.

**Tests.** Expected to fail: `TestALateSpanCountsAfterItsRegionWasRebuilt` in `test/sim`. No test shows a restore of the center alone.
