# A18: a segment file that loses its last frames passes for torn

**Status:** open.

**Found by** a model, while it fixed [A4](A4-short-copy.md).

**How it shows.** A region of one node acknowledges five frames and loses power. The file is then cut after the fourth. The segment closes there, with no mark.
With three nodes, the other copy of those frames must be destroyed or cut as well. Spans that a cut had named are marked.

**Cause.** A file's end is proven by its trailer, and the header lags by up to a second. A file that has lost its end, but not as far as the header says, looks like one that a power cut tore.

**Why it is open.** Only the loss of synced bytes gets there, and the file alone cannot show it. A header that is written with each commit would still lag by one, as it may not reach the disk before its frames.
To close the gap takes a second sync in each commit. To mark every torn end would mark ordinary power losses.

**Tests.** Expected to fail: `TestTheLossOfAFilesLastFramesIsReported` in `internal/edge/segment`.
