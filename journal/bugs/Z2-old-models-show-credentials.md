# Z2: credentials that 732badbd stored show in regenerated traces

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** All 200 were exported after the upgrade.

**Cause.** Only real traces were blanked again as they were read.

**Fix.** So are a model's values, names and dimensions, and the names and dimensions in sums before version 7. A list or a map with a credential loses its whole value. The files on disk stay as they are until they expire.

**Cost.** Sums are version 7, which differs only in needing no such pass. The passes were not timed.

**Tests.** `TestCredentialsThatAnEarlierReleaseStoredAreNotRegenerated` in `internal/center`, `TestSumsOfAnEarlierReleaseLoseTheirCredentialsWhenReadOrRolledUp` in `internal/center/sums`, and `suspected/old_models_show_credentials` in `test/cases`.
