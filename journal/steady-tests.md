# Making the tests on real processes steady

## Sleeps

The tests in `test` had about 94 calls of `time.Sleep`. Most were a fault's length, the gap between two faults, a time of traffic or a sender's pace. Those keep their lengths, under names that say so.
The loops that polled now share one function, each with the limit that it had.

The rest stood for a state: a first window at the center, a model in the spool, a new leader. Each of those is also part of a workload or a fault, so the test still lets that time pass and then waits for the state. The times for a drain and for a lease's end are limits, and stay so.
Waits of over half a second are logged. In a whole run on a busy machine none of these took that long, so the faults come when they did. On four starved cores one took 5 s.

The mixes of faults and `TestOneDamagedNode` keep their drawn schedules and wait for no repair, since that would make them easier.
Two guessed times are left, and neither runs in CI: before a screenshot, and before frozen answers are written.

## Failures in each run

Each run is all of `test` but `TestOneDamagedNode` and the roles, eight at a time, with its disks in memory, on a shared 32-vCPU VM.

| Run | Load average | Failures |
|---|---|---|
| Before | 35 to 90 | None. `TestRealApplicationsPassEveryGate` could not run, for want of a network |
| After | about 55 | `TestPagesWithNoDataOddNamesAndAGap` |
| After, held to four cores | 50 to 170 | `TestRealTracesThroughFaults` |
| After, on the same four cores, with four more clusters on them for five minutes | 40 to 210 | Four tests that ran in those minutes, and the new test of a voter's old device, which showed [L30](bugs/L30-partly-replayed-model.md) |

So few runs show no gain, and no failure came from a sleep.

- The page's test sends a span that began a second earlier. If the cluster and the browser were quick, that was before one region had started, and the center rightly did not call the trace complete. An earlier start gave the same failure. The test now waits until each region can recall two seconds.
- `TestRealTracesThroughFaults` showed a bug of the system, [K11](bugs/K11-failed-round-thins-the-sample.md).
- In the last run an empty merge took over half a second, where it usually takes 25 ms. Regions pushed back, which failed `TestOperatorFindsThePlantedCause` and the test of the three minutes after a fault, and the page's test met incomplete windows.
  In `TestOneOldDiskOfARegionLosesNothing` the audit wanted marks for a time in which its requests had passed its own limit of 2 s, as in G39. These four need a region that can carry their load, and were not changed.
  In the test of the three minutes, the region was already behind ten seconds before the first fault. That test needs 0.4 to 0.6 of a core. In four runs at load averages of 50 to 160, one of them held to one shared core, the last refusal came 3 to 5 s after the last fault, and no span then waited over 27 s. Both may take 180 s.

A new test found [K10](bugs/K10-check-waits-for-calls-that-it-skips.md), which could add five minutes to a test with a full spool.
By reading, three tests chose a Collector's port among those of outgoing connections, so another test could take it first. They now claim ports as clusters do.

## The link's test

`TestTheCenterBeginsOnAModelThatIsStillCrossing` runs in virtual time, so no machine's speed counts. Its last delivery took the whole minute because a model whose base was refused crossed again from its start, which the fix of [E4+](bugs/E4+-region-sends-to-withdrawn-center.md) ended.
It now takes 47 s, of which the link's rate accounts for 44, and passed 100 runs of 100. It also bounds the bytes sent, and without that fix it failed 5 runs of 5.
