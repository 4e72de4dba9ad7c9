# H5: different functions or spans are merged

**Status:** open.

**Found by** an independent review of the design, by a model; also a model's reading of this journal ([profile-drafts](../profile-drafts.md)).

**How it shows.** Thirty requests in three services were one exemplar. Seen once: two spans with no span id showed as one.

**Cause.** A named function is known by its name alone (`model/stacks/names.go`). Exemplars and the ring take zero for an id.

**Tests.** Expected to fail: `TestFunctionsOfOneNameInTwoFilesStayApart` in `internal/model/stacks`; the script `review/idless_spans_one_trace` in `test/cases`. No test shows two spans with no span id.
