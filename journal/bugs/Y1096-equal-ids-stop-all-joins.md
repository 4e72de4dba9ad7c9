# Y1096: a job whose runs all have the same ids stops the joins of every region

**Status:** fixed. The memory that so many ends of one key take is part of [Y1091](Y1091-leaked-parent-kills-center.md).

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Hang of the service graph for all services, from one sender, with the mark `not-joined-yet`. It takes a flawed sender of a kind that the manual lists: "programs [that] seed their random numbers". 1672ed94 has it too.

**How it showed.** 60,000 runs of such a job, in one minute, each call a service in another region. Three minutes after the job had ended, the graph had none of the 60 calls between two ordinary services of other regions.
The center had used 200 s of CPU for those 180,000 spans, and was still at it. With distinct ids, all 60 showed after 7 s, for 5 s of CPU.
Even 6,000 such runs were still not joined a minute after the job, in three runs.

**Promise.** "Fresh".

**Cause.** For each fragment, `settling.making`, `wrapper` and `findParent` (`center/sums/settle.go`) go through all of `s.callers[key]`, so the work is the square of the spans with one key. A CPU profile had 90% in the first two.
`Ledger.join` waits for the steps of all regions before it begins the next, so one slow step holds up every region.

**Runs.** `equal_ids_stop_all_joins`: 2 runs of 2.

**Fix.** Once a key has over 64 callers, they are sorted into kinds that a join treats alike, and by time within each (`center/sums/crowds.go`). A child looks for its parent among the four nearest of each kind.
What a child does to every caller, such as closing its open call, only the first two children of each kind do. A caller's lead, wrapper and strays are found by a search for its piece.
The same loops were in fostering, in pairing Zipkin's servers, and under parents that were counted flat, and all now go this way.

A key with up to 64 callers is joined exactly as before. Past that, a child that is equally near to two callers may get the other one than it did.
With the limit set to 0, so that every key was a crowd, the center's tests of calls and joins all passed.

**Tests.** `TestRunsWithTheSameIDsAreEachJoinedWithLittleWork` in `internal/center/sums`, and `extremes/equal_ids_stop_all_joins`, in which the ordinary calls now show 9 s after the job.
