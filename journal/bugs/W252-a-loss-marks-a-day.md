# W252: a region's loss marks a day of complete windows

**Status:** open.

**Found by** the fix of [B8+](B8+-false-marks.md), which left it.

**How it shows.** A loss of acknowledged data in a region marks the day before it, though most of those windows lack nothing.

**What was tried.** The mark after a restore of the center was narrowed. A region's was not, since nothing says which windows the lost spans were of.

**Tests.** None yet that is expected to fail.
