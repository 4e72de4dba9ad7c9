# Running the whole suite on two cores

The suite had only run on 32 cores. We pinned it to two cores of the same shared 32-vCPU AMD EPYC VM with `taskset`.

| Stage | Seconds, with an empty build cache |
|---|---|
| Building the Collector and the other clients | 85 |
| go.mod, vet and lint | 166 |
| The build for macOS, and the UI's checks | 81 |
| Packages with the race detector | 677 |
| Fidelity and simulated packages | 78 |
| The simulated system, 50 seeds | 122 |
| Real processes | 873 |

That is 35 minutes, with Go's modules already downloaded. The tests with real processes mostly wait: two at a time, they took
1,247 s and used two thirds of a core. So one more cluster runs than there are cores. Four would probably fit too, but we kept the
slack. We made no test's workload smaller, because the time did not call for it.

## Failures that one run seldom shows

Virtual time does not fix where copies are placed, or the order of goroutines. A simulation costs little to repeat, and
repeats of those that failed found three faults in the system and one in a test.

| Test | Failed | Cause | After the fix |
|---|---|---|---|
| `TestWriterLeavesTwoPausedHolders` | At least 9 of 300 | The writer waited 500 ms for a spare on the paused holders, and judged itself cut off at 400 ms (8078277) | 0 of 1,200 |
| `TestCoversAdvancesWhileTheLeaderCannotReachABusyWriter` | 3 of 425 | A spare whose other holder was suspected could not take over, yet its replacement was not urgent (c786097) | 0 of 1,200 |
| `TestNodesReturnAfterLongerThanTheHorizon` | 2 of 40 | A late close added an unacknowledged tail, which passed for fresh data and counted twice (241e5ed) | 0 of 100 |
| `TestLargeAnswersTakeTurnsThatAStalledCallerCannotKeep` | 1 of 25 | The test counted turns at the instant at which their timers were due | 0 of 20,000 |

The first two refused appends that a sender could retry. The third gave a wrong count without a mark.

## The cases of known bugs

Testers' scripts show known bugs on real processes, with 131 triggers in all. Most are not in this repository. Each ran at be46f6bf, without `--control`, and 126 were right.

| The others | Cause | At 017415f4 with the fix of B20 |
|---|---|---|
| `drop_keys_old_spool`, `forget_large_center`, `shrink_running` | E13, A20 and G31, which were fixed after be46f6bf | Right |
| `spool_alert` | It was not given the rules' file | Right, with it |
| `voters_changed --shrink` | It did not run to its end. It starts one former voter of three, which [now waits](bugs/B14-stale-outlived.md) for a second | `voters/shrink_to_one`, which follows the present steps, is right |

The release's `TestTheChecksumIsTheLibrarys` is now `TestTheChecksumsAreTheLibrarys` in `internal/base/crc`, where gzip's checksum and the segments' share their code.
