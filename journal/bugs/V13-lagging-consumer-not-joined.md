# V13: a consumer that lags over 15 minutes is not joined, with no mark

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** Its trace regenerates apart from its producer's.

**Likely cause.** Keys are sought only within 15 minutes. Some reach is needed, but this one is a choice.

**Tests.** None. No test could pass until a longer reach is chosen.
