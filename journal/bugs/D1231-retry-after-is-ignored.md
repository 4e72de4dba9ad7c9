# D1231: remote write asks every 5 s, whatever `Retry-After` says

**Status:** open. No fix has been tried.

**Found by** a model-run tester of live counts, remote write and paging.

**Promise.** docs/reference/alerting.md: if the receiver answers 429 or 5xx, the center "tries again, and obeys `Retry-After`".

**How it showed.** A receiver answers every request with 429 and `Retry-After: 60`. It gets 7 requests in 30 s. They are small ones, without samples, so this is minor.

**Runs.** `retry_after_is_ignored`: 2 of 2. `--control` refuses only requests with samples: 2 requests.

**Cause, by reading.** `receiver.describe` (center/notify/remotewrite/receiver.go) gives up at the first retry, and `Run` then waits only `failedPause`.

**Tests.** `alerts/retry_after_is_ignored` is expected to fail.
