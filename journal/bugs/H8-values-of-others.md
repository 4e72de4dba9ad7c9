# H8: regenerated spans get values that are not theirs

**Status:** open.

**Found by** a model's reading of the documents and the tests.

**How it shows.** With a small shard, a tenant of 30,000 spans is dealt to all 60,000.

**Cause.** Spans whose values were not counted are dealt those of earlier ones. Models of version 2 did not count values by operation.

**Tests.** Expected to fail: `TestSpansThatFoundNoRoomGetNoValuesOfOthers` in `internal/model/values`. No test shows models of version 2.
