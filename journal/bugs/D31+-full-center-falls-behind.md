# D31+: a full center with a dead node falls behind

**Status:** open. It is what the fix of [D31](D31-center-overfills.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** With several dead, it can confirm nothing for an hour.

**Likely cause.** No room is reserved for new windows.

**Tests.** None. It has not been reproduced.
