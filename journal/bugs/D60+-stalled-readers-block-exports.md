# D60+: four clients that stop reading block a node's exports

**Status:** fixed. It is what the fix of [D60](D60-stalled-readers-hold-memory.md) left.

**Found by** a model's reading of the code and the documents.

**How it showed.** A fifth waited for up to five minutes.

**Cause.** An export kept its turn while a write waited. The turn stands for the memory of regeneration, so it could not simply be given back.

**Fix.** If a client has taken nothing for 20 s and another export waits, the stalled export ends its regeneration and hands over its turn (`query/exportturn.go`).
When its client reads again, it waits for a turn, regenerates the windows that it was in, and leaves out the traces that it has written. A hash of their ids and sizes shows that they are the same. If they are not, the export fails.

**Cost.** An export that has given way does some work twice, and waits for a turn in the middle of its answer. With no other export waiting, nothing changes. A stalled export still holds one trace and one line.

**Wrong at first.** Go keeps a stopped timer for a while, and ours kept the export's models alive. The test of D96 showed it.

**Tests.** `TestClientsThatStopReadingBlockNoOtherExport` in `internal/center`, and `TestAnExportThatGaveWayGoesOnWhereItWas` in `internal/center/query`.
