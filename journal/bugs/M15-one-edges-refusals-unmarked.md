# M15: one edge's refusals mark no window

**Status:** open. It was also reported as S6.

**Found by** a model's reading of the documents.

**How it shows.** A sender that never retries leaves a gap that no answer shows.

**Likely cause.** A refusal marks a window only if all edges refuse, or if a disk is full.

**Tests.** None. It has not been reproduced.
