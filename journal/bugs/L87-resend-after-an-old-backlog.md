# L87: a profile of a blanked service can still count twice across an upgrade from 732badbd

**Status:** open. It is what the fix of [X13](X13-resend-from-before-blanking.md) left.

**Found by** the model that made that fix, by reading.

**How it shows.** It takes a resend across the upgrade, and one of these: the old region was over two windows behind or had committed nothing, the profile says no time, or c298602d took it between two quick upgrades.

**Likely cause.** Intake tells which release took a profile by its end and the old release's last commit. No fix was tried.

**Tests.** `TestAProfileOfAnEarlyReleasesBacklogGoesToItsPartition` in `internal/edge`.
