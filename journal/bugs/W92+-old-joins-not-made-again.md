# W92+: lost joins of an earlier release are not made again

**Status:** open. It is what the fix of W92 left.

**Found by** an independent reading of that fix, by a model.

**How it shows.** After every copy of such a file is lost, its calls count twice, in marked windows.

**Cause.** Those records do not say how far their region's joins had come. Their windows could be joined from nothing, but that reads up to a day of models, and every other file of joins must give those windows up. It was not tried.
Nor can the progress be worked out from the times in the records, which say when a model came and not when joins took it in. To make all the old files again at once would need no progress, but it would put weeks of joins into one file.

**Tests.** `TestLostJoinsOfAnEarlierReleaseAreMadeAgain` in `internal/center/ledger`.
