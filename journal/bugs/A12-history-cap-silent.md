# A12: a `retain_sums` past the cap on records is accepted

**Status:** fixed.

**Found by** a model's reading of the documents and the tests.

**How it showed.** A center of 12 regions accepted 30 days. The ledger holds 262,144 windows, so older ones showed as expired.

**Cause.** The check of the configuration did not know the ledger's cap.

**Fix.** The cap is `config.MaxWindows`, and a `retain_sums` past it is refused at start, with the most that fits. Longer history would be a feature.

**Cost.** A center with such a setting does not start until it is lowered. The default of 14 days is never refused, though shorter windows or over 13 regions reach the cap first.

**Tests.** `TestHistoryThatTheRecordsCannotHoldIsRefused` in `internal/center/ledger`, which failed before.
