# D96: an export among many full regions has no limit on its memory

**Status:** open.

**Found by** a model's reading of the code.

**How it shows.** By arithmetic, an export among twelve regions at full load takes over 10 GB.

**Likely cause.** It opens every model within 15 minutes, and keeps all that it has read of each, uncharged.

**Tests.** None. It needs many regions at full load, and has not been reproduced.
