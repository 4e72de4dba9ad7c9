# H5+: functions of one name merge if that name has two dots

**Status:** fixed. It is what the fix of [H5](H5-merged-identities.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** Two functions in different files, with 30% each, became one with 60%.

**Cause.** Two dots were taken to mean that a name has its package, so its file was not kept. In Python and JavaScript they are nested classes, functions and objects, and in C a compiler's suffixes.

**Fix.** A function keeps its file whenever that is a script's. A compiler's suffixes do not count as dots. Keeping every file had already failed for Go, as H5 says.

**Tests.** `TestNamesakesWithManyDotsStayApart` in `internal/model/stacks` failed before. The first to show it was `remainders/namesakes_with_two_dots` in `test/cases`.
