# W1130: a stored trace lacks its failed consumer and has no note, if the producer span has a child of its own

**Status:** open. No fix has been tried.

**Found by** a model that deployed the system by its guide, and spent a day on call, on 0ab53f81.

**How bad.** Wrong answer. Plain use is enough: the Redis client's `rpush` span lies under the producer.

**How it showed.** An order was opened while its message waited. The consumer then failed in a region that could not be asked. The look-up, the list and Tempo's API show no error, no note and no `PARTIAL`.

**Promise.** Real traces say what they may lack. G7 is called fixed.

**Cause.** `need` in `center/archive/notes.go` takes any child of a producer for its consumer. `setNotes` then drops the new recall's doubt, because the old recall has none.

**Tests.** `newcomer/stored_trace_hides_pending_consumer` is expected to fail.
