# Y1096: a job whose runs all have the same ids stops the joins of every region

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the system's limits, on 0ab53f81.

**How bad.** Hang of the service graph for all services, from one sender, with the mark `not-joined-yet`. It takes a flawed sender of a kind that the manual lists: "programs [that] seed their random numbers". 1672ed94 has it too.

**How it showed.** 60,000 runs of such a job, in one minute, each call a service in another region. Three minutes after the job had ended, the graph had none of the 60 calls between two ordinary services of other regions.
The center had used 200 s of CPU for those 180,000 spans, and was still at it. With distinct ids, all 60 showed after 7 s, for 5 s of CPU.
Even 6,000 such runs were still not joined a minute after the job, in three runs.

**Promise.** "Fresh".

**Cause.** For each fragment, `settling.making`, `wrapper` and `findParent` (`center/sums/settle.go`) go through all of `s.callers[key]`, so the work is the square of the spans with one key. A CPU profile had 90% in the first two.
`Ledger.join` waits for the steps of all regions before it begins the next, so one slow step holds up every region.

**Runs.** `equal_ids_stop_all_joins`: 2 runs of 2.

**Tests.** `extremes/equal_ids_stop_all_joins` is expected to fail.
