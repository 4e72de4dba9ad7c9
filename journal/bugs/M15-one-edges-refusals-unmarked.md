# M15: one edge's refusals mark no window

**Status:** no bug, but a limit that every release has documented. It was also reported as S6.

**Found by** a model's reading of the documents.

**How it shows.** A sender that never retries leaves a gap that no answer shows.

**Cause.** An edge that has heard no cut for 15 s refuses as if it were down, and counts nothing. Any other refusal of one edge does mark the window.

**Why it is no bug.**

- No refused span was acknowledged, so none is lost. Counts are promised of the spans received, and the gaps that must show are those of windows.
- Every release has promised that one edge which dies, pauses or is cut off marks no window ([faults](../../docs/reference/faults.md)), and the audit's `--gentle` holds a run to that while it lets that edge refuse.
  The edge could report its refusals once it is back, but it cannot tell a sender that went elsewhere from one that gave up. So any mark for the second breaks that promise for the first. A paused edge would mark too, for the requests that waited in its sockets.
- The mark would not close the gap. The same sender loses the same spans if the edge dies, or if the cut parts it from the edge too, and then nobody learns of them.
- A full disk differs in that no such promise covers it: the node is a working member of the region, and its refusal is push-back.

**What could keep both.** The edge could keep the fingerprints of some refused spans, and look for them in the region's once their senders' retries are over. That is a new mechanism on the way from an edge to the commit, and it fails if the edge restarts. It was not built.

**Checked by another model,** which agrees. Release c298602d says of this very refusal that it "marks nothing unless all are down", and promises that an edge which is cut off marks no window.
Even fingerprints would not tell a sender that gave up from one that is still waiting to retry, as a late span may come for a day.

**Tests.** `TestAnEdgeThatIsCutOffRefusesAndMarksNoWindow` in `test/sim`. It replaces a test that asked for the mark, and was expected to fail.
