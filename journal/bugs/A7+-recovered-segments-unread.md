# A7+: some recovered segments are never read

**Status:** fixed. It is what the fix of [A7](A7-intact-segments-unread.md) left, as was [M6](M6-old-fingerprints-after-lost-etcd.md).

**Found by** a model's reading of the code and the documents.

**How it showed.** A recovered segment that was older than the fingerprints went to `segments.kept`, though no model had its spans. Its windows were marked.

**Cause.** Only fingerprints could tell which part of a segment had been counted, once etcd had lost its record.

**Fix.** The last [receipt says](../progress-in-receipts.md) how much of each segment was committed. A copy with more than that is read, however old it is.

**What was left.** To the region, a copy that neither a receipt nor fingerprints speak for is the same whether or not it was counted. The center could often tell, as it knows the writers and stamps of every model that counts. This has not been tried.
And the frames of a segment share a dictionary that begins in its first, so none can be decoded if every copy of that one is damaged. Both kinds are kept, and their windows are marked. That is [L93](L93-recovered-data-that-stays-uncounted.md).

**Tests.** `TestASegmentThatIsOlderThanTheFingerprintsCounts` in `test/sim`.
