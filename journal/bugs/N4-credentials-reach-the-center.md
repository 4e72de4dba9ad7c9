# N4: credentials reach the center, and cannot be taken back

**Status:** fixed.

**Found by** a model's review of the known bugs.

**How it showed.** With default settings, an `Authorization` header, a cookie, and passwords in a URL and in a connection string were all in the center's export and its real traces.
After their keys were added to `drop_keys` and the edges restarted, the center still served them.

**Cause.** Nothing knew what a credential looks like, and only edges knew which keys are dropped.

**Fix.** Intake replaces well-known credentials before anything else reads a request: see [blanking credentials](../blanking-credentials.md).
The center leaves a key that a region drops out of all that it stored from that region: see [keys dropped later](../keys-dropped-later.md).

**What no system can tell.** A secret under an unknown name, or in a sentence, looks like any other text.

**Tests.** `TestKeysOfCredentials` and `TestCredentialsWithinTexts` in `internal/span/redact`. `TestACredentialIsBlankedWhereverItIs` in `internal/span/record`.
`TestNothingThatIntakeHandsOnHasACredential` and `TestAProfilesLabelsLoseTheirCredentialsBeforeTheyAreHashed` in `internal/edge/intake`.
`TestAKeyThatIsDroppedLaterLeavesEveryAnswer` in `internal/center`, `TestAStoredTraceIsShownWithoutDroppedKeysAndCredentials` in `internal/center/archive`, and `TestAModelOfAnyVersionHidesSomeKeysAndKeepsAllElse` in `internal/model`.
