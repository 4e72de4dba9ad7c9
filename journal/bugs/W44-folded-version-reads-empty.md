# W44: the profile of a folded version was empty, with no warning

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** Of 40 versions in one window, 9 gave an empty profile and no warning.

**Cause.** Flags were sought only between the first and last windows that added to the profile.

**Fix.** They are sought in the whole range.

**Tests.** `TestTheProfileOfAFoldedVersionSaysWhyItIsEmpty` in `internal/center/ledger`, which failed before.
