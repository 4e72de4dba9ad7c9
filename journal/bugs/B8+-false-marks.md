# B8+: complete windows get false marks

**Status:** fixed. It is what the fix of [B8](B8-restore-unnoticed.md) left. It was also reported as G34+.

**Found by** a model's reading of the code and the documents.

**How it showed.** A loss or a restore marked up to a day of windows that lacked nothing.

**Cause.** Nothing recorded which windows a loss could have touched.

**Fix.** Each entry of the spool says how far the entries before it reached (`link/spool/reach.go`). That is a short list: how far back, as a power of two of windows, and until when an entry last reached as far.
A center that lacks some of them marks only that far. It does so only if the region is sure to remember the center's last window. Otherwise, and for entries that lack the field, it marks the day as before.

The day's mark also happened to cover a region that was put back by a snapshot, with a window in its spool, while the center was restored. So a region whose next run began before the center found its loss gets the mark for that.

**Cost.** An entry and its labels have about 30 more bytes, and 20 for each step of the list, of which windows of a minute have at most 12. Earlier builds ignore the field.

**A second fix.** A lost entry that had a note of its own counted as reaching a day back. It now reaches as far as its notes did.
The center derives marks for late spans from an outage's note, so after a restore it also marks as far back as the region's spans usually come late.

**What cannot be narrowed.** If the region lost the data, or had yet to read it, nobody can know which windows it had spans for. That marks a day.

**Tests.** `TestARestoreOfTheCenterMarksOnlyWhatTheLostModelsHeld` in `internal/center/ledger`, and `TestAReachCoversEveryEntrySinceAndStaysShort` in `internal/link/spool`.
`TestARestoreOfTheCenterMarksNoMoreThanALostMarkDid` failed before the second fix, and `TestARestoreOfTheCenterKeepsTheMarkOfALostOutagesLateSpans` guards the marks that the center derives.
