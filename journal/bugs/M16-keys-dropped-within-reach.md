# M16: keys can be dropped while a join could still use them

**Status:** fixed.

**Found by** a model's reading of the documents.

**How it shows.** Those calls are missing, in marked windows.

**Cause.** A region that was short of room dropped the reserves that every region was 5 minutes past, though joins reach 15. To pass them on whole would have filled its link with no fault.

**Fix.** It [thins](../thinning-keys.md) them, which keeps the keys of producers and of unanswered clients, and passes them on if they still do not fit.

**Cost.** With disks that hold under 7 minutes of keys, the link carries the thinned ones too.

**Tests.** `TestCallsWhoseEndsAreFarApart` in `internal/center/query`, for "old keys that the link has room for".
