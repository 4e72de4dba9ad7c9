# D60+: four clients that stop reading block a node's exports

**Status:** open. It is what the fix of [D60](D60-stalled-readers-hold-memory.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** A fifth waits for up to five minutes.

**Likely cause.** An export keeps its turn while a write waits.

**Tests.** `TestClientsThatStopReadingBlockNoOtherExport` in `internal/center`.
