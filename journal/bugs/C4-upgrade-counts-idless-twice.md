# C4: the upgrade counted spans without ids twice

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** After the upgrade from 2a0b32d, 1,490 spans without ids showed as 2,550, with no resend.

**Cause.** 2416ff7 gave such spans a new fingerprint. The replay at the start reads the last grace again, and did not recognise what 2a0b32d had counted.

**Fix.** A span without ids that seems new is also looked up under the old fingerprint. No later build records that one, so it matches only what 2a0b32d counted.

**Cost.** A second look-up for each span without ids.

**Tests.** `TestASpanWithoutIDsThatTheFirstReleaseCountedIsADuplicate` in `internal/edge/shard`; the case `operator/upgrade_idless`.
