# K8: a data race while the center digests a model

**Status:** fixed. No release had it.

**Found by** CI, under the race detector.

**How it showed.** `TestLateProfilesThatMakeAFoldedServiceBusyFlagItsWindow` failed once, after many full runs had passed.

**Cause.** The center judged a model's profiles, which changes its summary, side by side with adding up its spans. That was safe only while no other step read the summary's windows. Then the estimate of a model's memory began to copy them.

**Fix.** The profiles are judged after the steps that run side by side, so those only read the model.

**Why it hid.** Packages that use `testing/synctest` get one processor under the detector. Their goroutines then mostly run one after another, and any pool or lock that they share orders them. With one processor the test failed 0 runs of 8, and with four 1 of 8.

**Cost.** Decoding the profiles' totals no longer overlaps the other steps. That was not measured.

**Tests.** That test, in `internal/center/ledger`, with `-race -cpu 4`.
