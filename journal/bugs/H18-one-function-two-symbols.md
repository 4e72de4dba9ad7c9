# H18: one function had two symbols, or two titles

**Status:** fixed. It came with the fix of [H5](H5-merged-identities.md) and was never released.

**Found by** an independent test of that day's fixes, run by a model.

**How it showed.** A function with 60% of every profile showed as two of 30%, because half the profiles had one sample in a namesake from another folder.
A comparison showed `parse` going from 60% to 0 and `parse lexer.c` from 0 to 60%, because only the second version had another `parse`.

**Cause.** Each profile chose between the base name and the path, and each side of a comparison chose its own titles.

**Fix.** A symbol has the name and the file's base name, whatever else the profile has. Compared profiles choose their titles together (`ShareTitles`).

**Cost.** Namesakes with one base name are merged again, as in the last release: [H19](H19-namesakes-of-one-base-name.md).

**Tests.** `TestAFunctionHasOneSymbolWhateverElseItsProfileHas` and `TestComparedProfilesGiveAFunctionOneTitle` in `internal/model/stacks` failed before.
