# D143: queries of a model in the bucket made thousands of requests

**Status:** fixed. No release had it.

**Found by** a run of b28d206d with twelve regions, and for exports by an independent test, run by a model.

**How it showed.** The list of one window's profiles ran for over 30 s and failed. In a small center, an export of 23 minutes took 473 s from the bucket, against about 30 s from the disks.

**Cause.** A model is read by the service or by the page, one request after another. The first fix read ahead only where a caller asked for it, and exports did not.

**Fix.** All reads of the bucket go through one cache, which fetches a chunk of 2 MiB at the third small read of it. [The design](../bucket.md#small-reads) has the figures, and what was not measured.

**Tests.** `TestAnExportReadsTheBucketInFewRequests` in `internal/center/ledger`, and `TestAQueryOfAllServicesReadsAModelFromTheBucketInFewRequests` in `internal/center/query`.
