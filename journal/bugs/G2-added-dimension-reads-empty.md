# G2: windows from before a dimension was added read as complete and empty

**Status:** fixed.

**Found by** two independent tests, of the operator's tools and of the center's answers, each run by a model.

**How it showed.** After `tenant` was added, `where=tenant=acme` gave 0 of 965 earlier spans with no mark, and PromQL drew zeros.

**Cause.** Nothing recorded by which keys a row was split, so an absent value read as a known empty one.

**Fix.** An edge with added keys puts a hidden pair that lists them on each resource (`span/added.go`). It becomes a dimension of the row, so it passes through records, models, sums and
roll-ups as any other does, and is right when a region's edges differ. A list for each model would not be.

**Cost.** Only with added keys: 13 bytes a key in each row of the sums before compression, and twice the rows in a window during which the list changes. No format has a new version.

**Limit.** Files of earlier releases have no list. Their rows count as split by the keys that the file has, so an old roll-up in which a key was added read as whole until [G19](G19-far-ends-unmarked.md), and an old
window in which no span had the key is now marked. A search of such windows by an added key says that it may have missed some.

**Tests.** `TestSpansThatWereNotSplitByADimensionAreNotJudgedByIt` and `TestOlderRowsAreJudgedByTheKeysOfTheirFile`. Both failed before.
