# W129: a task under a `receive` span hides its message

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** A `receive` span of the kind consumer takes a message from `orders`, and a consumer span for the queue `tasks` is under it. The graph has a call from `tasks`, and none from `orders` or its producer, with no mark. c298602d had the message.

**Cause.** Since the fix of W3, any consumer span under a `receive` span is taken for its message.

**Fix.** A consumer span is not the message if both its destination and its messaging system differ. It is then nested, as under any other consumer span, unless it began after the `receive` span had ended.
Across a cut, the system is in the details of the stamps; see [W126](W126-side-call-apart.md). Names alone would part a poll from its messages where it states a subscription or a pattern.

**Found on the way.** A root `receive` span that had counted as a message was never withdrawn when its own message came in a later model. A join now does that, and sums that are made again keep it counted.

**Mended after an independent test of the fix, run by a model.** `aws_sqs` over `aws.sqs` made tasks of a batch, so spellings and destinations that contain each other now agree. A `receive` span with a task was taken for an empty poll if its service had other consumer spans, and then neither counted. Now it counts, or across a cut, the task does in its place, which is part of W31.

**Tests.** The three cases that begin with "a task", and "a poll of a pattern", in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`. Also `TestFirstPollsAreWithdrawnOnceForTheirLateMessages` there.
