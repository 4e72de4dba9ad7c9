# H3+: the UI rounds estimates at each step

**Status:** open. It is what the fix of [H3](H3-wrap-and-rounding.md) left. It was also reported as H13+.

**Found by** a model's reading of the code and the documents.

**How it shows.** Its sum of four huge estimates also wraps.

**Likely cause.** Estimates are added as integers.

**Tests.** None. Only the rounding in By value has been reproduced, as Q20.
