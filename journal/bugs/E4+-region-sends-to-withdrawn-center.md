# E4+: a region goes on sending to a withdrawn center

**Status:** open. It is what the fix of [E4](E4-withdrawal-incomplete.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** It does so until an operator gives that region the list too.

**Likely cause.** A withdrawal spreads only within a group.

**Tests.** None. It has not been reproduced.
