# Y20: one model can still need more than the center's memory

**Status:** partly fixed: short windows no longer make it worse.

**Found by** a model's reading of the fix for Y1.

**How it shows.** Summing takes about 300 bytes for each row in each window of a model, and more for client spans. A model that needs more than `memory_bytes` is summed alone, but whole.

**Cause.** Spans under 15 minutes late were not paced, which was 90 windows of every row if they last 10 s. Pacing now begins at 15 windows if that is sooner, so a model can still have 15 of every row. Models that c298602d spooled were not paced by rows at all.
The center would have to keep the guide and the notes on disk.

**Fixed beside it.** A model kept all its memory for summing while its files were stored, so a slow disk held up other regions. It now keeps only the size of those files.

**Tests.** `TestRecentLateWindowsAreBounded` in `internal/edge`, and `TestAModelThatIsBeingStoredKeepsNoOtherFromBeingSummed` in `internal/center/ledger`. Expected to fail: `TestFifteenWindowsOfManyRowsFitASmallCenter` in `internal/center/ledger`.
