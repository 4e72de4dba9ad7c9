# X13: a profile that is resent across an upgrade from 732badbd counts twice if c298602d would blank its service's name

**Status:** open.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it shows.** The resend of a service such as `a?token=b` or `token:refresh_v2` goes to another partition than 732badbd counted it in. It was found by reading, and an upgrade to c298602d has it too.

**Likely cause.** The releases differ in the partition, and only one shard can decide. The fix of [X10](X10-resend-under-a-blanked-service.md) chose that of c298602d. Intake does not know which release ran before.

**Tests.** `TestAResentProfileGoesToTheShardOfAReleaseThatBlankedNothing` in `internal/edge/intake`.
