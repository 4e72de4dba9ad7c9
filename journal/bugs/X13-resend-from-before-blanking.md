# X13: a profile that is resent across an upgrade from 732badbd counts twice if c298602d would blank its service's name

**Status:** fixed.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it shows.** The resend of a service such as `a?token=b` or `token:refresh_v2` goes to another partition than 732badbd counted it in. It was found by reading, and an upgrade to c298602d has it too.

**Cause.** The releases differ in the partition, and only one shard can decide. The fix of [X10](X10-resend-under-a-blanked-service.md) chose that of c298602d, as intake seemed not to know which release ran before.

**Fix.** It can know: records of fingerprints from 732badbd and earlier have no receipt. While the region keeps such a record, a profile that ends within two windows and the grace of it goes to the partition of its service as that was sent.

On three real edges, 560 of 560 samples count, where 960 did.

**What went wrong first.** The rule was in `Encode`, which profiles do not pass. Only the run on real processes showed that.

**Cost.** None measured. [L87](L87-resend-after-an-old-backlog.md) is left.

**Tests.** `TestAResentProfileGoesToTheShardOfAReleaseThatBlankedNothing` in `internal/edge/intake`, and `TestOnlyAProfileThatAnEarlyReleaseMayHaveTakenGoesToItsPartition` in `internal/edge`, and `restore/resent_profile_of_blanked_service` in `test/cases`.
