# W63: a receive span's failure is lost if a consumer span is under it

**Status:** fixed.

**Found by** an independent test of the service graph's fixes against c298602d, run by a model.

**How it shows.** A library makes a `receive` span of the kind consumer around each message, and the handler's span is under it. If only the outer span fails, the graph and the requests served show no failure. c298602d did, and drew the message from its producer, not its topic. Span counts are right.

**Cause.** Since the fix of [W3](W3-requests-vanish-as-nested.md), the outer span is taken for the poll of a batch.

**Fix.** A `receive` span of the kind consumer that fails is a request, unless a message under it failed too. It then counts in place of one of its messages, in a shard or at a join. With topics, the graph draws it from its topic, like the messages beside it, and without them from its producer.
As in c298602d, a poll of that kind which fails is a failed request.

**Tests.** "messages that fail after they are processed" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, and the same under their producers.
