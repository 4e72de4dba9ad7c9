# Y195: large profiles take an edge with many cores past its memory

**Status:** fixed.

**Found by** an independent test on real processes, run by a model.

**How it showed.** An edge on 32 cores with `memory_bytes` of 1 GiB got 24 profiles at once, each within the limits. The table has its peak resident memory, from one run each on a busy machine.

| Each profile | Before | After |
|---|---|---|
| 8 MB of a recording by OpenJDK 17, with random stacks 100 frames deep | 1,498 MiB | 967 MiB |
| A pprof of 2 MB and about 880,000 nodes | 1,803 MiB, on 1672ed94 | 952 MiB |

**Cause.** A profile's tree is not charged while it is built, so only the number of places in the queue bounds that memory. There was one for every two cores, whatever the memory.

**Fix.** There is also at most one for about each 256 MiB of `memory_bytes`, but no fewer than two for that reason. The default memory gives the same places as before, up to 128 cores, unless the machine has under 256 MiB a core.

**Cost.** The 24 profiles took about as long as before, but the machine was too busy to show a small change.

**What is left.** One such profile took an idle edge from 68 MiB to 333, so a very small node can still pass its budget ([D19](D19-only-grows.md)).

**Tests.** `TestLittleMemoryDecodesFewProfilesAtOnce` in `internal/edge/intake` failed before. It checks the places, and does not measure memory.
