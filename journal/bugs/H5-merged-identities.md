# H5: different functions or spans are merged

**Status:** open for functions; fixed for spans.

**Found by** an independent review of the design, by a model; also a model's reading of this journal ([profile-drafts](../profile-drafts.md)).

**How it shows.** Thirty requests in three services were one exemplar. Seen once: two spans with no span id showed as one.

**Cause.** A named function is known by its name alone (`model/stacks/names.go`). Exemplars and the ring took zero for an id.

**Fix for spans.** A trace id of zeros is not sampled, picked, recalled or shown. A span without an id is known by its name, status, parent and attributes too.
Two that agree in all of these and their times cannot be told from one sent twice. `TestSpansWithoutIDsAreNotMerged` in `internal/span/exact` failed without the fix.

**Tests.** Expected to fail: `TestFunctionsOfOneNameInTwoFilesStayApart` in `internal/model/stacks`.
