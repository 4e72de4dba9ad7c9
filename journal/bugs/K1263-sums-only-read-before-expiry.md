# K1263: a test of sums without their model still had the model's file

**Status:** fixed. The test was wrong.

**Found by** repeating the tests under load, where `TestSumsThatOutlivedTheirModelsAreRecovered` failed 1 run of 3.

**How it showed.** After a recovery, the first window was not `SumsOnly`.

**Cause.** An expired model's file stays while joins may need it, which is until its region is 16 minutes further. The test delivered four windows, so the file was still there, and the recovery rightly took it for a model.
The window became `SumsOnly` only when expiry ran again, and the test's read raced with that. So it also never tested what its name says.

**Fix.** It has two cases now, and checks before the loss that each is what it claims. In one the file is deleted, and the window must be `SumsOnly` at once. The other is the old one, and gives expiry its turn in virtual time.

**Tests.** That test, in `internal/center/ledger`.
