# V18: plain crashes during a merge coarsen the window

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** The window loses detail that would have fitted, and is flagged.

**Likely cause.** The death of a node or the leader in a merge is taken for a lack of memory.

**Tests.** None. It has not been reproduced.
