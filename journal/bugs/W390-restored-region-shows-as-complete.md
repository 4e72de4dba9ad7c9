# W390: after a restore of everything, windows showed as complete for some seconds

**Status:** fixed. It came with [coverage](../counted-bytes.md), and was in no release.

**Found by** `TestEverythingRestoredFromOneBackup`, which failed a full run, and then one of four runs by itself.

**How it showed.** A region and the center were both restored. The center lifted its own mark at the region's first heartbeat, and the region's mark came seconds later. Meanwhile windows that may have lost late spans showed as complete.

**Cause.** A restored region's first commit now waits for the center's answer. Before, that window was usually spooled already, and came with the heartbeat.

**Fix.** The heartbeat says when the region last started from copies. The center keeps its mark until it has that region's windows up to then.

**Wrong at first.** The full run had a stalled disk, so the audit seemed to be at fault, for assuming that a window which is marked in two lists was marked between them. Repeating the test showed otherwise, and it is unchanged.

**Tests.** `TestARestoredCenterMarksItsWindowsBeforeItHearsTheRegion` in `internal/center/ledger`.
