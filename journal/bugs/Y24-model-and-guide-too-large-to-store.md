# Y24: a model with its guide can be too large to store

**Status:** fixed.

**Found by** a model's reading of the fix for [Y2](Y2-sums-too-large-to-read.md).

**How it would show.** The center fails to store the window at every delivery, and confirms nothing. That window and the region's later ones stay pending, until the spool fills and the region pushes back.

**Cause.** The center stores a model, its guide and its label as one file of at most `store.MaxSize`, which is 1 GiB. The region held only the model to that limit.

**Fix.** A guide that does not fit is left out, and queries make it from the model. A region's budget for a model leaves 32 MiB for the label.

**Cost.** The first query of such a model's trees decodes them all.

**Tests.** `TestAModelIsStoredWithoutAGuideThatDoesNotFit` in `internal/center/ledger`, with a small limit. No file of 1 GiB was made.
