# X14: a credential in a stored service's name shows

**Status:** open.

**Found by** an independent test of the fixes for credentials, run by a model.

**How it shows.** A service that c298602d stored as `x?b=%3Fsig%3Da` is still listed so after the upgrade, though intake now blanks that name.

**Likely cause.** The fix of [Z2](Z2-old-models-show-credentials.md) blanks rows as they are read. A service's name is the key by which models and sums are indexed, so every reader would have to merge several stored names into one. No fix was tried.

**Tests.** `TestAServiceThatAnEarlierReleaseStoredLosesItsCredential` in `internal/center`.
