# A9: with windows of 1 s, spans that were set aside were never counted

**Status:** fixed.

**Found by** an independent test of faults, run by a model.

**How it showed.** Four minutes after four edges returned, 2,927 of 3,486 spans were counted.

**Cause.** A shard read such a file only after a cut that sealed no window, and every cut sealed one.

**Fix.** It also reads one after opening a window. It passes over files that it has read or whose holders are away, which with a commit after each cut would use up every turn.

**Cost.** None.

**Tests.** `TestRecordsAreResumedThoughEveryCutSealsAWindow` in `internal/edge/shard`; the case `faults/aside_never_read`.
