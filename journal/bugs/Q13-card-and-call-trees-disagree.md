# Q13: a card and Call trees disagree on the time spent waiting

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** The card had +4.01 ms, and Call trees −214 µs.

**Likely cause.** The card adds up only the operations that grew.

**Tests.** None. The fault is in the page's code alone, and was found by reading it.
