# A16: a size with no unit, or a negative age, deleted the center's history

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** With `disk_bytes: 500`, no span was left after 12 s. `retain_models: -1s` deleted every real trace.

**Cause.** Neither setting had a floor.

**Fix.** A budget under 128 KiB and an age under a second are refused at start.

**Cost.** None measured.

**Tests.** `TestSlipsThatWouldDeleteHistoryAreRefused` in `internal/node/config`.
