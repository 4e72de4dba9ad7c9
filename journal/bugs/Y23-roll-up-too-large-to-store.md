# Y23: a roll-up of many changing names can be too large to store

**Status:** fixed.

**Found by** a model's reading of the fix for [Y2](Y2-sums-too-large-to-read.md).

**How it would show.** Storing the roll-up fails at every try. It stays the region's most urgent one, so that region's other roll-ups of sums wait, and its long queries read ever more files.

**Cause.** A roll-up is one file with every distinct row of its time. Each model's rows are capped, but their union is not, and `store.MaxSize` is 1 GiB.

**Fix.** The keeper stops once the file passes the limit, and records the roll-up as too large. Queries read its pieces, and the other roll-ups go on.

**Tests.** `TestARollUpThatIsTooLargeHoldsUpNoOther` in `internal/center/ledger`, with a limit of 4,000 bytes. No file of 1 GiB was made.
