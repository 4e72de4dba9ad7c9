# A7+: some recovered segments are never read

**Status:** open. It is what the fix of [A7](A7-intact-segments-unread.md) left. It was also reported as M6.

**Found by** a model's reading of the code and the documents.

**How it shows.** A recovered segment that is older than the fingerprints, or whose first frame is unreadable, goes to `segments.kept`. Its windows are marked. A resend of older spans also counts twice after a loss of etcd's data, which is what the test shows.

**Likely cause.** Recovery takes over only 16 minutes of fingerprints and no digests, though older ones survive. It dates a copy by its first frame alone.

**Tests.** `TestAnOldResendCountsOnceAfterALossOfEtcdsData` in `test/sim`.
