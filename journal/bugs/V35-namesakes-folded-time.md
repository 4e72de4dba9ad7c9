# V35: the total of namesakes can be off by their folded time

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** `pprof -top` shows it, with no flag.

**Tests.** None. It has not been reproduced.
