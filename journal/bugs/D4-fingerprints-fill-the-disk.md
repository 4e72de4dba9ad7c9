# D4: fingerprints filled the disks, and never expired

**Status:** partly fixed. Every refusal ends, but one can outlast 180 s (see the cost).

**Found by** an independent review of the design, run by a model.

**How it showed.** After a burst, a region took nothing for good. After 21 minutes of overload, another took nothing for 12.

**Cause.** Fingerprints expire by a clock that stood still on a disk that was short of free space, and in every cut with a quota and a refusal. A simulation of the fix found a third way: segments could fill a disk so far that their own fingerprints did not fit, so that nothing was ever committed.

**Fix.** The clock runs whenever a resend would be taken, and nodes that refuse [take resends all the same](C7-horizon-runs-in-push-back.md). It waits for a quota only while the disks have room for that (`leader/horizon.go`). Intake keeps a third of the segments' size free for their fingerprints.

**Cost.** A burst that alone fills the disks within the horizon is followed by up to 16 minutes in which new data is refused, which is past the 180 s of recovery. A long overload on small disks spends up to about a tenth of the cores, by estimate, on requests that are refused.

**Tried and rejected.** Neither was built. Freeing the oldest fingerprints early would end that refusal at once, but a resend within the horizon would count twice. It becomes safe once a digest of each request outlasts them. Holding intake to the rate that the disks can keep would refuse short bursts that fit.

**Tests.** `TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile` in `test/sim`, `TestTheHorizonWaitsForTheQuotaOnlyWhileThereIsRoom` in `internal/edge/leader`; the cases `review/full_disk_deadlock` and `review/overload_fills_disk`. Expected to fail: `TestPushBackEndsSoonAfterABurstHasFilledTheDisks` in `test/sim`.
