# A13+: the scrub is slower than the writes

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** By arithmetic, a pass over 1 TB takes six days, in which every copy of a file can rot.

**Cause.** The scrub's rate was a constant, so a pass over 1 TB took six days.

**Fix.** A large store shortens the pauses, so that those of one pass add up to 12 hours at most. The rate stays under 50 MB/s, which is more than 12 regions write.

**Cost.** A node with over 80 GB reads more in the background.

**Tests.** `TestATerabyteIsScrubbedWithinHalfADay` in `internal/node/store`.
