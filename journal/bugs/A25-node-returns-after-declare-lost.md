# A25: a segment that was declared lost is not read when its node returns

**Status:** open.

**Found by** the fix of [A7](A7-intact-segments-unread.md). A model that wrote none of that fix judged that it can be fixed.

**How it shows.** By reading only: an operator gives up the holders of a segment, one of them returns with its disk, and the segment's spans stay uncounted. Their windows keep the mark of a loss.

**What to try.** Register the copy again, as A7 does with a longer copy, while the fingerprints of its time are still kept.

**Tests.** `restore/returned_after_declare_lost` in `test/cases`.
