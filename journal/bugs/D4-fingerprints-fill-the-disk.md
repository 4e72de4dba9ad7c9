# D4: fingerprints filled the disks, and never expired

**Status:** fixed.

**Found by** an independent review of the design, run by a model.

**How it showed.** After a burst, a region took nothing for good. After 21 minutes of overload, another took nothing for 12.

**Cause.** Fingerprints expire by a clock that stood still on a disk that was short of free space, and in every cut with a quota and a refusal. A simulation of the fix found a third way: segments could fill a disk so far that their own fingerprints did not fit, so that nothing was ever committed.

**Fix.** The clock runs whenever a resend would be taken, and nodes that refuse [take resends all the same](C7-horizon-runs-in-push-back.md). It waits for a quota only while the disks have room for that (`leader/horizon.go`). Intake keeps a third of the segments' size free for their fingerprints.

That left a refusal of up to 16 minutes after a burst. So intake is now [paced](../remembering-spans.md#the-pace) to what the disks can keep for a horizon, and a pause lasts two minutes at most.

**Cost.** On small disks, a burst is refused once it is a tenth of the disks above the steady rate, though more would have fitted for a time.
The steady rate is lower too. Disks of 93 MiB, which the case sized for 10,000 spans/s, now take about 5,000. Wider fingerprints alone would have left about 8,000, by arithmetic.
A load whose segments need over a third of the disks is still partly refused
after an overload, as are all if the disks shrink, until fingerprints get old. A long overload on small disks spends up to about a tenth of the cores, by estimate, on requests that are refused.

**Tests.** `TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile` in `test/sim`, `TestTheHorizonWaitsForTheQuotaOnlyWhileThereIsRoom` in `internal/edge/leader`; the cases `review/full_disk_deadlock` and `review/overload_fills_disk`. For the pace, `TestPushBackEndsSoonAfterABurstHasFilledTheDisks` in `test/sim` and `TestThePaceBoundsFingerprintsAndEveryPause` in `internal/edge/leader`.
