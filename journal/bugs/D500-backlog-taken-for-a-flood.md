# D500: a short backlog was taken for a flood

**Status:** fixed. No release has it.

**Found by** an independent test on real processes, run by a model.

**How it showed.** Three edges at 60% of their capacity were all paused for 25 s, and their senders retried. That was 15 s of work, but 24,478 spans of three windows were [only counted](../counted-tier.md).

**Cause.** A backlog was told from a flood by the lateness of one second's requests, as the excess began. A backlog that came at once had no such second, and the pause's own sample raised what counted as usual.
The same rule took a mild flood for a backlog in one simulation of 32, because a few late spans fell into that second.

**Fix.** It goes by all the seconds in which the excess grew. An overload within 30 s of the region's own downtime is a backlog. In one more run of that test, no span was only counted.

**Tests.** `TestTheSendersBacklogLosesNoDetailUnlessItIsLong` in `internal/edge/pace` has no pause. Seed 14 of `TestAFloodWithCrashesAndResendsIsCountedOnce` in `test/sim` failed before.
