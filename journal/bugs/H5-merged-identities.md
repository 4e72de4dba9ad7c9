# H5: different functions or spans are merged

**Status:** fixed.

**Found by** an independent review of the design, by a model; also a model's reading of this journal ([profile-drafts](../profile-drafts.md)).

**How it shows.** Thirty requests in three services were one exemplar. Seen once: two spans with no span id showed as one.

**Cause.** A named function was known by its name alone (`model/stacks/names.go`). Exemplars and the ring took zero for an id.

**Fix for spans.** A trace id of zeros is not sampled, picked, recalled or shown. A span without an id is known by its name, status, parent and attributes too.
Two that agree in all of these and their times cannot be told from one sent twice. `TestSpansWithoutIDsAreNotMerged` in `internal/span/exact` failed without the fix.

**Fix for functions.** A name without a package keeps its file's base name (see [H18](H18-one-function-two-symbols.md)). An answer shows the file only where two differ, so windows of earlier releases still add up with new ones.
Pruning forgets namesakes only together, which keeps the gate for `pprof -top`, where they are one. Such names take more bytes. Profile records have version 3, and a profile's fingerprint now goes by its stacks and not its bytes, so an old record still matches its resend.

**What failed.** Keeping the file of any name that came with two split real Go functions, which Parca gives with the file of each line, and missed the gate by 0.4 points.

**What is left.** Two functions whose one name has two dots are merged. Those with one base name were too, until [H19](H19-namesakes-of-one-base-name.md).

**Tests.** `TestFunctionsOfOneNameInTwoFilesStayApart` failed before. It is in `internal/model/stacks`, like `TestAFunctionIsShownWithAsMuchOfItsFileAsItNeeds` and `TestARecordOfVersion2AndItsResendHaveOneFingerprint`.
