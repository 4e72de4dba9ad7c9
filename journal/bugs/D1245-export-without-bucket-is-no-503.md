# D1245: while the bucket is away, an export gets 500, or no answer at all, in place of 503

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How bad.** Slight. A client does not know to try again, and the error counts as an unexpected failure. About 50 other requests, of all APIs, gave 503 or the right answer.

**Promise.** `bucket.md`: "A query that needs the bucket fails with 503."

**How it showed.** `export` gives 500 with "get files/... from the bucket". In a larger range in which only models could not be read, the connection was closed before any status.

**Runs.** `export_without_bucket_is_no_503`: 2 of 2, with and without `--models`. The control passes.

**Cause, probably.** The export reads outside the query engine's `run`, which is what turns a failed read into `ErrUnavailable`.

**Tests.** `bucket/export_without_bucket_is_no_503` is expected to fail.
