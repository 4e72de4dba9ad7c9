# W129: a task under a `receive` span hides its message

**Status:** open.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A `receive` span of the kind consumer takes a message from `orders`, and a consumer span for the queue `tasks` is under it. The graph has a call from `tasks`, and none from `orders` or its producer, with no mark. c298602d had the message.

**Cause.** Since the fix of W3, any consumer span under a `receive` span is taken for its message.

**Not tried.** Asking for equal names would part a poll from its messages where it names a subscription or a pattern. Their messaging systems would tell, but rows lack those.

**Tests.** Expected to fail: "a task of another queue under a message", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`.
