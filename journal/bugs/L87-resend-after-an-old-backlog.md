# L87: a profile of a blanked service can still count twice across an upgrade from 732badbd

**Status:** partly fixed. It is what the fix of [X13](X13-resend-from-before-blanking.md) left, and still holds if c298602d ran briefly between the two.

**Found by** the model that made that fix, by reading.

**How it showed.** It took a resend across the upgrade, and one of these: the old region was over two windows behind or had committed nothing, the profile says no time, or c298602d took it between two quick upgrades.

**Cause.** Intake told which release took a profile by its end and the old release's last commit.

**Fix.** The old release's last cut says when it stopped, and the region's state now keeps that time. A profile that ends by then, or says no time, goes to the old partition.

**What is left.** If c298602d has deleted those cuts, only the last commit tells. Intake would have to look in both partitions' fingerprints, after all that either release took is committed. This has not been built.

**What was considered.** No choice of one partition is right. Neither the records of fingerprints nor the state that c298602d leaves say when 732badbd stopped, and a wider bound would send the profiles that c298602d took to the wrong partition. A shard reads only its own partitions' fingerprints, and a stored profile has one route. So the fix needs a second route in the segment's format, and a look-up across shards.

**Tests.** `TestAProfileOfAnEarlyReleasesBacklogGoesToItsPartition` in `internal/edge`, and `restore/resent_profile_of_blanked_service` in `test/cases`. `TestAProfileGoesToItsPartitionAcrossTwoUpgrades` in `internal/edge` shows what is left.
