# F18+: differently instrumented consumers lose messages

**Status:** fixed. It is what the fix of [F18](F18-receive-edge-vanishes.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 105 messages with 10 failures showed as 5 with none, with no mark.

**Likely cause.** Whether `receive` spans count is decided for a whole version of a service.

**Fix.** The center compares the resources of the two operations in the model. If they share no process, and at least five `receive` spans state a message, those count. [W81](W81-receives-beside-untied-consumers.md) is what that leaves.

**Tests.** "processes with and without consumer spans" in `TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center`, and `remainders/mixed_consumers_lose_messages` in `test/cases`.
