# Y23: a roll-up of many changing names can be too large to store

**Status:** open.

**Found by** a model's reading of the fix for [Y2](Y2-sums-too-large-to-read.md). It has not been reproduced.

**How it would show.** Storing the roll-up fails at every try. It stays the region's most urgent one, so that region's other roll-ups of sums wait, and its long queries read ever more files.

**Cause.** A roll-up is one file with every distinct row of its time. Each model's rows are capped, but their union is not, and `store.MaxSize` is 1 GiB.

**Tests.** None, as it takes over 1 GiB of compressed rows.
