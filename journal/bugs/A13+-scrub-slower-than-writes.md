# A13+: the scrub is slower than the writes

**Status:** open. It is what the fix of [A13](A13-slow-scrub.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** By arithmetic, a pass over 1 TB takes six days, in which every copy of a file can rot.

**Likely cause.** The scrub reads 2 MB/s however much is stored, while 12 regions write over 20.

**Tests.** None. It shows only in a store of many gigabytes.
