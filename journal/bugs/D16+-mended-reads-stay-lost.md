# D16+: a model that was unreadable for five minutes stays lost

**Status:** open. It is what the fix of [D16](D16-store-never-mends.md) left. It was also reported as V12 and M17.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** All 1,000 acknowledged spans stayed lost after the reads worked again. The window was marked.

**Likely cause.** The store gives the file up after five minutes of failed reads, and nothing ships it later.

**Tests.** `suspected/mended_reads_stay_lost` in `test/cases`.
