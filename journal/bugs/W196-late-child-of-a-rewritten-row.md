# W196: a late child counts twice if a dropped key was taken out of its parent's row

**Status:** fixed. It is what the fix of [E2](E2-drop-keys-paths.md) left.

**Found by** a model's reading of that bug's file.

**How it shows.** A region takes `service.version` out of its spooled models as it ships them. 60 messages with nested consumer spans, some of them late, counted as 80, with no mark. Servers and drivers' queries counted twice too.

**Cause.** A claim has the hash of its parent's rows, and a placeholder changes that. Only pieces with folded rows were looked for without it.

**Fix.** So are those with a placeholder.

That left the pieces of one duration that differ only in that value. The parent's row was then not known, so its open call was not withdrawn: one query of 60 to a database that sends spans counted twice, with no mark.
The center now works out every span that such a claim fits, in all models of its window. A call is withdrawn from its edge and not from a row, so if they count alike, any will do.
If they differ, as queries to two databases do, nothing says which it was. The join tries each, and flags the open calls and the requests that depend on the choice (`sums/rivals.go`). The same holds for folded rows.

By reading, two more cases had no mark, and go the same way: fitting spans with one row whose leads or children differ, and a rough fit in a later model that took the place of an exact one.

**Cost.** A window's `Parents` also has the rivals. The durations on the caller's side are flagged if the fitting spans were dealt different ones.

**Wrong at first.** We thought that choosing a row could withdraw more calls from it than it has. The sums have no rows for callers' versions.

**Tests.** In `internal/center`, all of which failed before: `TestALateChildFindsAParentThatLostADroppedKey`, `TestALateChildAnswersAQueryThatLostADroppedKey` and `TestAQueryThatALateChildMayAnswerIsFlagged`.
