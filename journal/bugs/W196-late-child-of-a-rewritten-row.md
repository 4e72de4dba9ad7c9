# W196: a late child counts twice if a dropped key was taken out of its parent's row

**Status:** partly fixed. It is what the fix of [E2](E2-drop-keys-paths.md) left.

**Found by** a model's reading of that bug's file.

**How it shows.** A region takes `service.version` out of its spooled models as it ships them. 60 messages with nested consumer spans, some of them late, counted as 80, with no mark. Servers and drivers' queries counted twice too.

**Cause.** A claim has the hash of its parent's rows, and a placeholder changes that. Only pieces with folded rows were looked for without it.

**Fix.** So are those with a placeholder.

**What is left.** If pieces of one duration differ only in that value, the parent's row is not known, so its open call is not withdrawn. One query of 60 to a database that sends spans then counts twice, with no mark.
By reading, a folded row can do the same. Choosing any of the rows could withdraw more calls from it than it has. To mark it, the join would have to keep that the parent may be open.

**Tests.** `TestALateChildFindsAParentThatLostADroppedKey` in `internal/center` failed before. Expected to fail: `TestALateChildAnswersAQueryThatLostADroppedKey`.
