# L35: one span is missing after edges that were declared lost return

**Status:** open.

**Found by** repeating the test of [L14](L14-declare-lost-counts-twice.md), by a model. It has been seen only in the simulator.

**How it shows.** Five of eight edges crash, are declared lost, and return with their segments. In 2 of about 105 runs, 343 of 344 spans counted. The window was marked.

**Likely cause.** It was not found. In the one failure with a log, three segments were declared lost with one copy left, and were not read again when their other holders returned.

**Tests.** `TestTracesThatCameInTheGraceCountOnceThoughTheirFingerprintsAreLost` in `test/sim`. Only this one wrong count is expected, and any other fails it.
