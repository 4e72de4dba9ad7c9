# D140: searches of real spans waited behind the keys of cut calls

**Status:** fixed.

**Found by** [the run with twelve regions](../whole-fleet.md).

**How it showed.** From the second whole window on, most searches said that several regions "did not answer in time". Only 24 of 54 ids were found. The sample of real traces waited too.

**Cause.** The lane had 3% of the link until a model was confirmed, although the link was idle while the center applied it. A region's megabytes of keys then took most of the minute.
A search's call waited its turn behind 16 parts of keys, which is 7 s at that rate. Two paused uploads also held two of the lane's five places.

**Fix.** A model holds the link only while its bytes cross. Keys use the 3% only when calls have no use for it. Uploads that nobody waits for have places of their own.

**What went wrong first.** When only chunks claimed the link, a flood of calls delayed each model's start. Its share fell from 0.81 to 0.79, and `TestModelsGoBeforeTheLane` failed. A model now claims the link when it is packed.

**Tests.** `TestTheLaneHasTheLinkWhileTheCenterAppliesAModel` and `TestACallDoesNotWaitBehindKeysWhileAModelIsSent` in `internal/link`. Before the fix, their calls took 44 s and 13 s.
