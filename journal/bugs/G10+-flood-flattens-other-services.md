# G10+: one service's flood can still flatten other services' trees

**Status:** fixed. It is what the fix of [G10](G10-flags-wrong.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** It takes an early flood, or one that starts once a shard is full. Those services are flagged.

**Cause.** The other services got a third as much room again, however much of it the flood had taken.

**Fix.** They get back the flood's whole share. A flood that starts once others have filled seven eighths of a shard is no offender, as the shard is then about full without it.

**Cost.** A shard's trees can take twice their room, where it was four thirds.

**Tests.** `TestAnEarlyFloodTakesNoRoomFromOthers` in `internal/model`.
