# X10: a profile that is resent across an upgrade counts twice if its service's name is now blanked differently

**Status:** fixed.

**Found by** the model that fixed [L15](L15-resend-across-upgrade.md), by reading.

**How it shows.** c298602d counted the profiles of a service named `token:refresh_v2` under `token:REDACTED`. One that is resent after the upgrade counts again under its true name, with no mark.

**Cause.** A profile's partition went by its service as that is stored. So the resend looked for its former identity in a shard that did not have it. Its former digest was also made from today's service and version.

**Fix.** Where c298602d would have stored another service or version, intake compacts the profile that way too. That gives the partition and the former digest. A profile that is set aside keeps its partition.

**Cost.** Such profiles are compacted twice. Only one shard can decide, so the fix serves c298602d and not the releases before it ([X13](X13-resend-from-before-blanking.md)).

**Tests.** `TestAResentProfileGoesToTheShardThatHasItsFormerFingerprint` and `TestAResentProfileHasTheDigestThatItHadUnderItsFormerService` in `internal/edge/intake`.
