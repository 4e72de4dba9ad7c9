# J12: `sample_one_in: 0100` was read as 64

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model, as a lead. The two zeros were found while trying every number in the settings.

**How it showed.** The uniform sample took twice the traces that were asked for. And `max_error: 0` and `recall_bytes: 0` were taken as their defaults, so an edge that was to keep no requests gave them a tenth of its disk.

**Cause.** YAML's decoder reads a whole number with a leading zero as octal. Sizes, rates and times have their own readers, which do not. [J3](J3-settings-misread.md) had missed the two zeros.

**Fix.** The number is read as decimal. `recall_bytes: 0` keeps no requests, and `max_error: 0` is refused like any other share that is too small (`node/config/misread.go`).

**Left as it is.** The tools' whole-number flags, such as `load --services`, follow Go, where `010` is 8. None of them is a node's setting. A zero for `disk_bytes`, `memory_bytes`, `spool_bytes` or `shard_rate` can only mean the default.

**Tests.** `TestALeadingZeroChangesNoNumber` and two more lines of `TestASettingWorksOrItsErrorNamesIt` in `internal/node/config`, which failed before.
