# A9: with 1 s windows, spans that were set aside are never counted

**Status:** open.

**Found by** an independent test of faults in a region, run by a model.

**How it shows.** Four edges of seven were away for 15 s. Four minutes after their return, 2,927 of 3,486 spans were counted.

**Cause.** A shard reads such files only after a cut that seals no window (`edge/shard/step.go`), and at 1 s every cut seals one.

**Tests.** Expected to fail: the script `faults/aside_never_read` in `test/cases`.
