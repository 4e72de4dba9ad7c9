# H8: regenerated spans get values that are not theirs

**Status:** fixed. In models of version 2 the values cannot be mended, and are flagged.

**Found by** a model's reading of the documents and the tests.

**How it shows.** With a small shard, a tenant of 30,000 spans is dealt to all 60,000.

**Cause.** Spans whose values were not counted are dealt those of earlier ones. Models of version 2 did not count values by operation.

**Fix.** In a table that did not count every span, every class has ordinals, and a span past its band's count gets no values. Such tables trade no cards, so each value comes as often as it was counted.
A window that was applied before this change can still repeat a value that was constant in its row, as its guide has no ordinals for it.

**Models of version 2.** One has a single pile for operations whose values look alike, so it is the same whichever of them had a rare value. No reader can tell them apart.
A span is now flagged as coarsened if it is dealt from a pile that has several values and that another operation shares. Its values, and the flags of its window, are as they were.

**Tests.** `TestAnOldModelGivesAnOperationOnlyItsOwnValues` in `internal/model/attrs`, and `TestSpansThatFoundNoRoomGetNoValuesOfOthers` in `internal/model/values`. Both failed before.
