# M15: one edge's refusals mark no window

**Status:** open. It was also reported as S6.

**Found by** a model's reading of the documents.

**How it shows.** A sender that never retries leaves a gap that no answer shows.

**Cause.** An edge that has heard no cut for 15 s refuses as if it were down, and counts nothing. Any other refusal of one edge does mark the window.
It could report those times once it is back. Then cutting off one node would mark windows whose senders all went elsewhere, while its death would still mark none. That was not built.

**Tests.** Expected to fail: `TestTheRefusalsOfAnEdgeThatIsCutOffMarkTheirWindow` in `test/sim`.
