# I20: a filter by a value or a name with a space at its end took another

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** The link from the row `"acme "` gave the spans of `"acme"`. It is what was left of I15.

**Cause.** `where`, and the UI's search by operation and service, trimmed their text.

**Fix.** They keep it. `key = value`, with a space before the sign, is still trimmed.

**Cost.** None.

**Tests.** `TestAFilterKeepsTheSpacesOfItsValue` in `internal/center`, which failed before.
