# X10: a profile that is resent across an upgrade counts twice if its service's name is now blanked differently

**Status:** open.

**Found by** the model that fixed [L15](L15-resend-across-upgrade.md), by reading.

**How it shows.** c298602d counted the profiles of a service named `token:refresh_v2` under `token:REDACTED`. One that is resent after the upgrade counts again under its true name, with no mark.

**Likely cause.** A profile's partition goes by its service as that is stored. So the resend looks for its former identity in a shard that may not have it. No fix was tried.

**Tests.** `TestAResentProfileGoesToTheShardThatHasItsFormerFingerprint` in `internal/edge/intake` shows the two partitions.
