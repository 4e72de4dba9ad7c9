# V13: a consumer that lags over 15 minutes is not joined, with no mark

**Status:** open. A longer reach only moves the limit.

**Found by** a model's reading of the documents.

**How it shows.** Its trace regenerates apart from its producer's.

**Cause.** Keys are sought only within 15 minutes. A consumer's span does not say when its message was sent, so past any reach it looks like one whose producer sends no spans.

**What was tried.** With `stitch.Reach` at 30 minutes, the test's consumer, which lags 18, is joined. The same test with a lag of 33 minutes then fails as before. So that only moves the limit, and we did not keep it:

- By arithmetic, a region at 500,000 spans/s would keep about 34 GB of keys on its disks, against 18, and each ask would meet twice as many span indexes and models. We did not measure the center's CPU.
- A lost window would mark the unjoined spans of an hour around it, and not of half an hour.
- A stamp repeats every 73 minutes, so much past that reach a consumer's wait needs a longer one.

**Why no fix can exist.** A backlog can be as old as its topic's retention, which is days. Joining it takes every producer's key and model for that long, and a region promises neither.
Without those, two fleets send spans that cannot be told apart. In one, a traced producer's message is read late. In the other, that message goes to a reader without tracing, and the consumer reads one whose producer passed on a context and sent no span.
Any answer or mark is the same for both, so it is wrong for one. Such a consumer does count once, from its topic if it names one, and its regenerated trace has `tracefold.fragment`.

A mark for every consumer without a parent whose topic has traced producers was weighed, and not built. It would stay on for good wherever a topic also has producers that pass on a context and send no spans.

**Tests.** `TestAConsumerThatLagsEighteenMinutesIsJoinedOrMarked` in `internal/center/query`.
