# L1204: a profile's request had another digest in a flood, so its late resend counted twice

**Status:** fixed. No release had it.

**Found by** a model-run tester of the counted tier.

**How it showed.** Five profiles were acknowledged while a region kept only totals. The region was rebuilt, and the same requests came again. They counted as ten, in a marked window.

**Cause.** A request's digest covers each profile's stored body. A body with only totals kept the whole profile's fingerprint, but nobody had thought of the digest.

**Fix.** The digest covers the whole body, whatever is stored. The fix of [X1022](X1022-credentials-in-frames.md) had just made room for that.

**What it costs.** An overloaded edge now encodes a profile's stacks before it drops them. It still neither stores nor merges them. The cost was not measured.
[Later](../profile-names.md) the digest came to cover the fingerprint in place of the body, which ended that cost. `TestAProfileHasOneDigestWhateverIsStoredOfIt` guards it.

**Tests.** `TestAProfileOfOnlyTotalsHasTheFingerprintOfTheWhole` now compares what the digest covers. The script is `floods/profile_of_a_flood_has_another_digest`.
