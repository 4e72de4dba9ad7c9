# D35: a small profile could end an edge, or stop its intake of profiles

**Status:** fixed.

**Found by** an independent test of the ways in, run by a model. Reading the decoder then showed more of the kind.

**How it showed.** A push of 4 kB ran an edge out of memory. A pprof of 16 kB took it to 2,566 MiB. Pprofs of 200 bytes and of 148 kB, and a push of 103 kB, got no answer, and other senders' profiles timed out.

**Cause.** A pprof refers to things by number, and the decoder paid for them at each use.

| Shared | Read again for each | Now |
|---|---|---|
| The service's label | profile of a push | `clean` reads only what it keeps |
| A mapping and its file | location without a symbol | read once |
| A sample type's name | sample type | cut, and counted |
| A location's lines | sample without time, outside the limit on frames | not expanded |
| A function's name and file | function, and folder that told namesakes apart | counted |
| A generated name's rest | `lib` in it, also in the shard at each replay | one pass of each pattern |

A profile with `drop_frames` went whole to the pprof library, and its limit counted a pattern's bytes but not its repeats. The limits on frames and nodes were for one profile, and a push has 10,000.

**Fix.** As the table says. The parser drops frames itself, and a pattern pays for each character that it reads. `stacks.Spent` adds up a request's frames, nodes, text and steps, and [the limits](../../docs/reference/profiles.md#limits) are on those.

**Cost.** New limits. The public profiles have at most 0.66 frames, 0.04 nodes and 1.02 bytes of text for each of their bytes; a full request may have 2, 0.125 and 8. Their records are the same bytes as before. Speed was not measured.
Decoding still cannot be cancelled, so a request that reaches a limit holds its place for some seconds. The costliest push that was tried within them, 240 MB of names full of `lib`, was counted, and on an overloaded machine the region committed 54 s after a restart, for the usual 11.

**Considered.** Charging a pattern for all of every name would have refused real profiles, whose names mostly fail at the first character. Limits in proportion to the request's size give little, as compression makes 64 MiB small.

**Tests.** `spent_test.go` in `internal/model/stacks`, and `TestTheProfilesOfAPushShareItsLimits` in `internal/edge/intake`. No test shows the time of generated names.
