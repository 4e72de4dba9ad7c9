# W252: a region's loss marks a day of complete windows

**Status:** open. No fix can exist without slowing every acknowledgement.

**Found by** the fix of [B8+](B8+-false-marks.md), which left it.

**How it shows.** A loss of acknowledged data in a region marks the day before it, though most of those windows lack nothing.

**What was tried.** The mark after a restore of the center was narrowed. A region's was not, since nothing says which windows the lost spans were of.

**Why it stays.** A writer could report how far back its spans reach, and each log position could record that. But spans that were acknowledged after its last report can be of any window of the last day, and a loss takes those too.
To know their windows, a third place would have to store them before each acknowledgement. The mark says what cannot be known.

**Tests.** None can show it: a loss of such spans leaves the same evidence as one of punctual spans.
