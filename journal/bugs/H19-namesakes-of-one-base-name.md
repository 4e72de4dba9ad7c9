# H19: functions with one name and one base name are merged

**Status:** open.

**Found by** the fix of [H18](H18-one-function-two-symbols.md), which took back this part of H5's.

**How it shows.** `get` of `orders/views.py` and `get` of `users/views.py` are one function, with the time of both.

**Cause.** A symbol has only its file's base name. The whole path would split every function of a service whose directory differs from build to build, and one profile cannot tell that from two folders.

The opposite happens where a name has two files and also comes with none, as in windows of earlier releases. The part without a file shows as a third function, also in a comparison.

**Tests.** `TestNamesakesInTwoFoldersStayApart` and `TestAFunctionHasOneTitleWithAndWithoutItsFile` in `internal/model/stacks` are expected to fail.
