# W401: a model's values took almost three times the memory that it counted

**Status:** fixed. We did not check whether a release has it.

**Found by** measuring the heap after a change to how tables of values are allocated.

**Cause.** A model estimates a decoded table at 40 times its encoded size, and the center's cache goes by that. A reference minute's values held 701 MB, and counted as 279.

**Fix.** The estimate is 110 times, plus 32 KiB for each table. Tables are now [read into pages](../applying-a-model.md), so those values hold 777 MB, and count as 759.

**Tests.** `TestAModelCountsTheMemoryOfItsValues`.
