# B10: a quick restore of a region went unnoticed

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** A region was put back to a backup before its first window after the stop had reached the center. A window showed 960 of 1,460 spans, with no mark.

**Cause.** Only the first entry after a restore said so. The region sealed the windows of the stop again with the same hashes, so the center dropped them as repeats, and the flag with them.

**Fix.** Every entry says so, up to the first that starts after the restore, which the center cannot have. The center marks once for each restore, from a day before the first window that was sealed again.

**Cost.** New optional fields in the spool's records and the ledger's head, which 2416ff7 ignores.

**Tests.** `TestARestoreIsMarkedEvenIfItsFirstWindowsAreRepeats` in `internal/center`.
