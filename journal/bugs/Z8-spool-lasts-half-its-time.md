# Z8: the spool lasts about half of its stated time

**Status:** open. It was also reported as V23 and M5.

**Found by** a model's reading of the code and the documents.

**How it shows.** By arithmetic, the reference load fills it in 8 to 16 minutes, and not 20 to 40.

**Likely cause.** Keys fill their own room, and then the spool's.

**Tests.** None. It needs the reference load for a quarter of an hour, and has not been run.
