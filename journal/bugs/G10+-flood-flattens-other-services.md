# G10+: one service's flood can still flatten other services' trees

**Status:** open. It is what the fix of [G10](G10-flags-wrong.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** It takes an early flood, or one that starts once a shard is full. Those services are flagged.

**Likely cause.** A shard's room is not counted by service.

**Tests.** None. It has not been reproduced.
