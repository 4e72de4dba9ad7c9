# A7+: some recovered segments are never read

**Status:** open. It is what the fix of [A7](A7-intact-segments-unread.md) left. [M6](M6-old-fingerprints-after-lost-etcd.md), which was part of it, is fixed.

**Found by** a model's reading of the code and the documents.

**How it shows.** A recovered segment that is older than the fingerprints, or whose first frame is unreadable, goes to `segments.kept`. Its windows are marked.

**Likely cause.** The region may have told the center that it remembers all earlier models, so the center would not notice a replay. Recovery dates a copy by its first frame alone.

**Tests.** `TestASegmentThatIsOlderThanTheFingerprintsCounts` in `test/sim`.
