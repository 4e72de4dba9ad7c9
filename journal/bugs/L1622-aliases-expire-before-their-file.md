# L1622: after 16 minutes, a profile that came in another form counted twice, with no mark

**Status:** fixed. No release had these forms.

**Found by** a model-run tester of profiles, in [their new identity](../profile-identity.md).

**How it showed.** A series of JFR dumps, each with all earlier chunks, was exact for 16 minutes, and then had 3,600 samples for 3,500. So did a late resend across the upgrade, from a sender whose clock was ahead. Each was one run of 18 minutes.

**Cause.** A profile's own key is sought in every file of fingerprints that is kept, and a window is marked only once a file has gone. Its other keys were sought only within the horizon.

**Fix.** All are sought in the same files. The two long runs were not repeated.

**Tests.** `TestTheOtherHalfOfAProfileIsKnownForAsLongAsItsFingerprintsAreKept` in `internal/edge/shard`, which counts 4 samples for 2 without the fix.
