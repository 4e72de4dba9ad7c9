# X14: a credential in a stored service's name shows

**Status:** fixed.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it showed.** A service that c298602d stored as `x?b=%3Fsig%3Da` was still listed so after the upgrade, though intake now blanks that name.

**Cause.** The fix of [Z2](Z2-old-models-show-credentials.md) blanks rows as they are read. A service's name is the key by which models, sums and real traces are indexed, and it was left alone.

**Fix.** Queries blank the name at both ends of calls, in regenerated spans, in profiles and in the lists of bad clocks. A name with a blank in it selects every stored service that it stands for. Joins and roll-ups go on using the stored name, so no count changes. That name therefore stays on disk until the roll-ups expire.

**Cost.** The names in an index of sums are scanned once: as it is written, or as it is read if an earlier release wrote it. A query for a name with a blank reads all of a model's directories, and every index of real traces in its range. None of this was timed.

**Tests.** `TestAServiceThatAnEarlierReleaseStoredLosesItsCredential` and `TestProfilesOfAStoredServiceLoseItsCredential` in `internal/center`, and `TestABlankedNameFindsWhatWasStoredWithItsCredential` in `internal/center/archive`.
