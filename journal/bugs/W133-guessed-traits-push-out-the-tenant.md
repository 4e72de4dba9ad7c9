# W133: guessed traits pushed out the tenant

**Status:** fixed. No release had it.

**Found by** an independent test of the fixes for late children, run by a model.

**How it showed.** Half of an endpoint's requests had no children, and its spans had 70 keys. 92 of 3,024 regenerated children had another tenant than their parent, with no flag. Release c298602d had none.

**Cause.** A chunk codes 64 families of traits for each operation, in order of first use. The [guessed](../late-children.md#traits-across-a-cut) keys of lone spans took them all.

**Fix.** Version 6 of the model has 128, and guesses get none past the first 64.

**Tests.** `TestGuessedTraitsTakeNoPlacesFromKnownOnes` in `internal/model/regen`.
