# H8: regenerated spans get values that are not theirs

**Status:** fixed.

**Found by** a model's reading of the documents and the tests.

**How it shows.** With a small shard, a tenant of 30,000 spans is dealt to all 60,000.

**Cause.** Spans whose values were not counted are dealt those of earlier ones. Models of version 2 did not count values by operation.

**Fix.** In a table that did not count every span, every class has ordinals, and a span past its band's count gets no values. Such tables trade no cards, so each value comes as often as it was counted.
A window that was applied before this change can still repeat a value that was constant in its row, as its guide has no ordinals for it.

**Models of version 2.** Such a model has one pile for operations whose values look alike, so it is the same whichever of them had a rare value. We first concluded that no fix was possible.
That was wrong: the true values cannot be recovered, but false ones need not be shown.

| Option | On the first release's frozen model (511 spans, 10,292 attributes) |
|---|---|
| Flag each span that is dealt from a shared pile | 441 spans were flagged, and still showed the values. It changed the stored answers, and was taken back |
| A placeholder for every shared pile with several values, and a plain dealer in place of the old one | Not built. It would delete about 750 lines, but also the agreement of a trace's spans on the values that are known. It would hide the status codes that the frozen answers pin, if they share a pile |
| **A placeholder unless the operation must have had the value**: it came more often than all the pile's other operations have spans | 3,851 attributes become placeholders, mostly pods, zones, threads and tenants. 1,615 keys of operations keep exact values. The frozen answers do not change |

The one rule also covers a pile with one value, a pile of one operation, and a card that a cause borrowed from another pile. A resource is judged by each of its attributes, so constant ones stay.

**Cost.** In such windows a search by a pooled value shows no regenerated trace. It already said that it cannot know. Models expire after 48 hours by default.

**Tests.** `TestAnOldModelGivesAnOperationOnlyItsOwnValues` and `TestAnOldModelShowsTheValuesThatItVouchesFor` in `internal/model/attrs`. The second replaces a test that pinned the first release's output by a digest, wrong values included.
`TestSpansThatFoundNoRoomGetNoValuesOfOthers` in `internal/model/values` shows the fix for a shard with no room.
