# L85: a restored center's last windows were short with no mark until the next delivery

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** Spans that had come late, in models from after the backup, were missing from earlier windows. Those had no mark for up to a window's length.

**Cause.** The center learnt of its loss only from the gap before a delivery.

**Fix.** A heartbeat names the last window that was confirmed. While the ledger lacks that, the windows of the day before its end are marked.

**Cost.** One more time in each heartbeat. The time before the first heartbeat was left to [L86](L86-restored-center-unmarked-until-heard.md).

**Tests.** `TestARestoredCenterMarksItsWindowsOnceItHearsTheRegion` in `internal/center/ledger`, and `TestARegionTellsACenterWhatItHasForgotten` in `internal/link`.
