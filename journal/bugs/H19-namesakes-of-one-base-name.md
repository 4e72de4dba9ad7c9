# H19: functions with one name and one base name were merged

**Status:** fixed.

**Found by** the fix of [H18](H18-one-function-two-symbols.md), which took back this part of H5's.

**How it showed.** `get` of `orders/views.py` and `get` of `users/views.py` were one function, with the time of both.
And a name that had two files, and also came with none, showed as three functions.

**Cause.** A symbol had only its file's base name. The whole path would have split every function of a service whose directory differs from build to build, and one profile cannot tell that from two folders.

**Fix.** Intake no longer decides. A symbol has the whole path, and notes how deep its profile had a namesake. An answer [decides](../../docs/reference/profiles.md#namesakes) from all that it reads, so it treats every profile alike.

**Cost.** Names without a package carry their paths, and builds in different directories no longer share nodes in a model. Those bytes were not measured.

**What was left.** The names of their folders decided whether two paths were two builds or two functions. That guess was [N5](N5-functions-merge-by-digits.md).

**Tests.** `TestNamesakesInTwoFoldersStayApart`, `TestAFunctionHasOneTitleWithAndWithoutItsFile` and `TestWithinAVersionAnotherPathIsAnotherFunction` in `internal/model/stacks` failed before.
