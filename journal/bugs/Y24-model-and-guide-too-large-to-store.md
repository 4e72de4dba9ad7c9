# Y24: a model with its guide can be too large to store

**Status:** open.

**Found by** a model's reading of the fix for [Y2](Y2-sums-too-large-to-read.md). It has not been reproduced.

**How it would show.** The center fails to store the window at every delivery, and confirms nothing. That window and the region's later ones stay pending, until the spool fills and the region pushes back.

**Cause.** The center stores a model, its guide and its label as one file of at most `store.MaxSize`, which is 1 GiB. The region holds only the model to that limit.

**Tests.** None, as it takes a model and a guide of 1 GiB.
