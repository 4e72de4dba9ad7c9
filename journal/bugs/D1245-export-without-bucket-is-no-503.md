# D1245: while the bucket was away, an export got 500, or no answer at all, in place of 503

**Status:** fixed. No release had it.

**Found by** a model-run tester of the bucket, long history and upgrades.

**How it showed.** `export` gave 500 with "get files/... from the bucket". If only models could not be read, the connection was closed before any status.

**Cause.** An export runs outside the query engine's `run`, and turned a failed read into `ErrUnavailable` only once it was making traces. And the route chose the status 200 before it had read any model, so it could then only break the connection.

**Fix.** Every failure of an export takes the same path as a query's. The route chooses its status when it has the first line, or the end.

**Tests.** `TestAnExportThatCannotReadTheBucketGets503` in `internal/center/api` failed before. The script is `bucket/export_without_bucket_is_no_503`, also with `--models`.
