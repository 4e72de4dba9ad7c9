# A7+: some recovered segments are never read

**Status:** open. It is what the fix of [A7](A7-intact-segments-unread.md) left. It was also reported as M6.

**Found by** a model's reading of the code and the documents.

**How it shows.** A recovered segment that is older than the fingerprints, or whose first frame is unreadable, goes to `segments.kept`. Its windows are marked.

**Likely cause.** Recovery takes over only 16 minutes of fingerprints and no digests, though older ones survive. It dates a copy by its first frame alone.

**Tests.** None. It takes several faults together, and has not been reproduced.
