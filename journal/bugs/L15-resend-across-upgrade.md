# L15: a resend across the upgrade counts twice if it is now blanked

**Status:** fixed.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** 30 samples counted as 60, and so did 30 spans without ids, with no mark.

**Cause.** c298602d hashed blanked text, and the releases before it what was sent. The fix of L7 would have done the same to c298602d.

**Fix.** Intake works out the fingerprints that each release would have stored, and those that differ travel with the span or the profile. The two copies find each other in either order.

**Cost.** Frames and slices are version 5. The old rules stay, for this alone. A request that has a span without ids is walked once more, which was not timed.

**Left over.** [X10](X10-resend-under-a-blanked-service.md), which is fixed, and [X13](X13-resend-from-before-blanking.md).

**Tests.** `TestWhatHasACredentialAndIsResentAcrossAnUpgradeCountsOnce` in `internal/edge/shard` reads frames that 732badbd and c298602d wrote. Also `restore/resend_across_upgrade` in `test/cases`.
