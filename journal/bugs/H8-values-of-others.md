# H8: regenerated spans get values that are not theirs

**Status:** open for models of version 2, and fixed for a shard that has no room.

**Found by** a model's reading of the documents and the tests.

**How it shows.** With a small shard, a tenant of 30,000 spans is dealt to all 60,000.

**Cause.** Spans whose values were not counted are dealt those of earlier ones. Models of version 2 did not count values by operation.

**Fix.** In a table that did not count every span, every class has ordinals, and a span past its band's count gets no values. Such tables trade no cards, so each value comes as often as it was counted.
A window that was applied before this change can still repeat a value that was constant in its row, as its guide has no ordinals for it.

**What is left.** No fix is possible for a model of version 2. It has one pile for operations whose values look alike, so it is the same whichever of them had a rare value.
We flagged each span that is dealt from a pile which has several values and is another operation's too. That marked 441 of the 511 spans of the first release's frozen model, and so changed its stored answers, which the frozen tests forbid. It was taken back.
A search by such a value already says that it cannot know.

**Tests.** Expected to fail: `TestAnOldModelGivesAnOperationOnlyItsOwnValues` in `internal/model/attrs`. `TestSpansThatFoundNoRoomGetNoValuesOfOthers` in `internal/model/values` shows the fix.
