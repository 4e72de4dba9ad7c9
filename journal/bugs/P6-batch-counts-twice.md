# P6: a batch of messages counted by its messages and by its send

**Status:** fixed.

**Found by** a model, from a discussion of the semantic conventions (open-telemetry/semantic-conventions, pull request 509).

**How it showed.** 20 messages went in 4 batches, and one batch failed. The edge to the topic had 24 calls with 1 failed, so 25% read as 4%.

**Cause.** Every producer span with a topic was a call to it. Rows had `messaging.operation.type` only for clients, so the center could not tell a `create` from a send.

**Fix.** Producers' rows have that dimension too. A span that creates or settles messages moves none, and is no call. That includes `ack`, `nack` and `modack`, which older instrumentation writes for settling.

| Option | Why not |
|---|---|
| Count the messages, and fail those of a failed send | Only links tie them, and a model keeps no links |
| Count only `send` and `publish` | The older attribute holds many other words for sending, and most producers have none. Their edges would vanish |

**Cost.** None was seen in the reference workload, whose producers do not have the attribute. Message spans that do not say `create` look like sends, and still count.

**Found later.** A span that says `create` only in `messaging.operation.name` still counted as a send. That attribute now gives the type, for creating and settling alone.

**Tests.** `TestABatchOfMessagesCountsByItsSends` in `internal/center`.
