# L87: a profile of a blanked service could still count twice across an upgrade from 732badbd

**Status:** fixed. It is what the fix of [X13](X13-resend-from-before-blanking.md) left.

**Found by** the model that made that fix, by reading.

**How it showed.** It took a resend across the upgrade, and one of these: the old region was over two windows behind or had committed nothing, the profile says no time, or c298602d took it between two quick upgrades.

**Cause.** Intake told which release took a profile by its end and the old release's last commit.

**Fix.** The old release's last cut says when it stopped, and the region's state now keeps that time. A profile that ends by then, or says no time, goes to the old partition.

That left the case in which c298602d ran between the two. It deletes those cuts, and itself takes profiles of the same minutes, so no time tells the partition. Intake now looks the profile up in the committed files of both partitions, and sends it to the one that has it.
A first copy that is not committed is in no file. So while data that c298602d took may be uncommitted, or a file that could tell is away, the sender of such a profile is asked to retry.

**Wrong at first.** We had thought that this needed a second route in the segment's format, and a look-up across shards. But intake can read any shard's files, as it already does to find resends during push-back.

**Cost.** Only profiles whose service's name is blanked pay, within the bounds of [Y141](Y141-profile-without-time-refused-for-ever.md). Each goes through the list of files, and they are refused for about two windows after an upgrade from c298602d. A sender that never retries loses those.

**Tests.** In `internal/edge`, `TestAProfileOfAnEarlyReleasesBacklogGoesToItsPartition`, `TestAProfileGoesToItsPartitionAcrossTwoUpgrades` and `TestAProfileWaitsWhileItsPartitionCannotBeKnown`. The second had no fingerprint in its file, and now has the first copy's.
`restore/resent_profile_of_blanked_service` in `test/cases` runs the three releases with `--through` and `--briefly`.
