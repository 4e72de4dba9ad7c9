# B8+: complete windows get false marks

**Status:** open. It is what the fix of [B8](B8-restore-unnoticed.md) left. It was also reported as G34+.

**Found by** a model's reading of the code and the documents.

**How it shows.** A loss or a restore marks up to a day of windows that lack nothing.

**Cause.** Nothing records which windows a loss could have touched. If the region lost the data, nobody can know. If only the center did, the region could keep the oldest window of each model that it has delivered, and send that with its next entry.

**Tests.** Expected to fail: `TestARestoreOfTheCenterMarksOnlyWhatTheLostModelsHeld` in `internal/center/ledger`.
