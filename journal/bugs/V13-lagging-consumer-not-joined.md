# V13: a consumer that lags over 15 minutes is not joined, with no mark

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** Its trace regenerates apart from its producer's.

**Cause.** Keys are sought only within 15 minutes. A consumer's span does not say when its message was sent, so past any reach it looks like one whose producer sends no spans.
Each further minute of reach puts every ask to one more reserve of every region, and holds one more model of each at the center. No longer reach was tried.

A mark for every consumer without a parent whose topic has traced producers was weighed, and not built. It would stay on for good wherever a topic also has producers that pass on a context and send no spans.

**Tests.** `TestAConsumerThatLagsEighteenMinutesIsJoinedOrMarked` in `internal/center/query`.
