# D16+: a model that was unreadable for five minutes stays lost

**Status:** fixed.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** All 1,000 acknowledged spans stayed lost after the reads worked again. The window was marked.

**Cause.** After five minutes of failed reads the model passed for lost, so that the spool could go on. Its name was then deleted, and the file with it.

**Fix.** A labelled copy that has passed for lost outlives its name. The store goes on trying it, and offers it to its owner as a nameless file once all of it reads. The spool remembers which models it shipped as lost, and ships one that turns up.

**Cost.** A copy that never reads keeps its room.

**Tests.** `TestAFileThatWasGivenUpIsOfferedAgainOnceItReads` in `internal/node/store`, and `suspected/mended_reads_stay_lost` in `test/cases`.
