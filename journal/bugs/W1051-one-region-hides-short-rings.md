# W1051: a search of one region denies traces whose other spans have left another region's rings

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** A busy region's ring wraps, which is plain use. `{ resource.tracefold.region = "r2" && rootServiceName = "front" }` then gives 200, none of 10 traces and no warning. So does `traceDuration > 1s`. Without the region it is a 404 with the reason.
`traceql.md` says that the answer tells of traces that were left out. `noteDoubts` in `center/archive/ringgather.go` skips the rings' reach, as it "is said anyway". It is said only of the chosen regions.

**Tests.** `queries/one_region_hides_short_rings` is expected to fail.
