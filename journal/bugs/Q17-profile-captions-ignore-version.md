# Q17: Profile's captions ignore the chosen version

**Status:** open.

**Found by** a model's reading of the code and the documents.

**How it shows.** "Shares of the whole service's time" stands over one version's shares.

**Likely cause.** The captions are fixed texts.

**Tests.** None. The fault is in the page's code alone, and was found by reading it.
