# A12: a `retain_sums` past the cap on records is accepted

**Status:** open.

**Found by** a model's reading of the documents and the tests.

**How it shows.** A center of 12 regions accepts 30 days. The ledger holds about 250,000 windows, so older ones show as expired.

**Cause.** The check of the configuration does not know `ledgerBytes` (`center/ledger/retention.go`).

**Tests.** Expected to fail: `TestHistoryThatTheRecordsCannotHoldIsRefused` in `internal/center/ledger`. No test shows the expiry itself: the test compares what is accepted with the cap.
