# M16: keys can be dropped while a join could still use them

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** Those calls are missing, in marked windows.

**Likely cause.** A region that is short of room drops the keys that every region is 5 minutes past, though joins reach 15.

**Tests.** None. It has not been reproduced.
