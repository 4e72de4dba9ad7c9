# L14: after `declare-lost`, spans that were sent once count twice

**Status:** fixed.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it showed.** 1,000 spans counted as 1,243 to 1,517, in marked windows.

**Cause.** A segment is read again from its offset at the end of the last committed window. That commit also took some spans from the cuts between the window's end and its seal.
Only their fingerprints said which, and those were lost. The same held for bytes that one shard could not read and that all then read again: only fingerprints said that the others had counted their part.

A comparison of times cannot replace the fingerprints. A trace goes into a window by its first span, which may be in a segment that never returns, and a shard that is short of memory passes traces on early.

**Fix.** Each commit now records in etcd what it took of the segments (`cut.Consumed`), and a shard always passes over that before it asks the fingerprints.
For the bytes before the window's end, the record is their offsets, less what each tenure could not read. For those up to the seal, it says exactly which runs and profiles the window took.

That needs no hash for each run, because the shard knows at the seal both what it took and what it left. A cascade of Bloom filters tells two known sets apart in a few bits for each member of the smaller.
There is one cascade for the traces with runs that end within the window, nearly all of which it took, and one for the others, nearly none of which it took. A third tells apart the runs of the traces that it took in part.

| Option | Why not |
|---|---|
| Decide each run by its own end and arrival | It needs no record, but cuts every trace that straddles a minute, and a shard that is short of memory could not pass traces on early |
| List the hashes of the traces that break such a rule | 8 bytes for each, and by arithmetic up to 4 MB when memory is short, which no transaction takes |
| Keep the grace period's fingerprints with every segment's holders | They are by trace, not by segment, and each seal would wait for a write on every node |
| Use the record only once fingerprints are known to be lost | By then the spans are set aside and have lost their offsets. It would also be a path that hardly ever runs |

**What went wrong first.** A new tenure took duplicates in its replay as the sign that a trace had earlier pieces. Omitted runs gave no such sign, so the shard now notes their traces.

**Cost.** Each commit writes one more record to etcd, and each seal makes the cascades.

**Bounds.** A record stays while its bytes may be read again, and for good if one of its segments was declared lost; the newest 32 are kept. The cascades of a commit may take 768 KiB.
A tenure whose own would pass its share of that leaves them out, and logs a warning. Beyond either bound the fingerprints alone decide, as they did before, and their loss marks the windows.

**Tests.** `TestSpansThatCameInTheGraceCountOnceThoughTheirFingerprintsAreLost` in `test/sim` failed before in all three cases. `TestTracesThatCameInTheGrace...` does the same with traces that lie in several segments.
`TestAChoiceSaysExactlyWhatAWindowTook` in `edge/shard` covers bad clocks, profiles and a shard that is short of memory.
`restore/declare_lost_counts_twice` in `test/cases` shows it on real processes.
