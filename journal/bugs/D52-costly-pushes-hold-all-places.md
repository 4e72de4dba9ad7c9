# D52: two small pushes held up all other profiles

**Status:** fixed. It was left by the fix of [D35](D35-shared-text-in-profiles.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** Two pushes of about 6 kB, both within the limits, blocked every other profile for 40 s. On an edge with 4 busy cores, two of 236 bytes, each with 31 profiles of very deep stacks, did so for 27 s.

**Cause.** Profiles have a place for every two cores, and a request kept its place until all of it was decoded, even after its sender had left.

**Fix.** After 250 ms a request goes to the back of the queue before its next profile, or ends if its sender has left. What it has gathered is charged to the budget while it waits.
A deep stack that repeats is followed without a look-up for each frame, which shortens the longest turn. Beside the same two pushes, an ordinary profile now waited for at most 0.7 s.

**Cost.** A long push can be pushed back half way if requests are short of memory. One profile is still decoded in one turn: of six costly kinds, one with `drop_frames` at its limit made others wait longest, for 1.4 s.

**Considered.** Lower limits would refuse real pushes, and a limit on time would refuse for good what a quieter edge takes.

**Tests.** `TestACostlyPushGivesWayAndEndsWithItsSender` in `internal/edge/intake`, which failed before.
