# Three tests that failed by chance, through their own faults

The failure that the system caused is [D101](bugs/D101-late-segment-holds-late-spans-back.md).

| Test | How often | Cause | Change |
|---|---|---|---|
| `TestPagesWithNoDataOddNamesAndAGap` | 2 of 5 runs | On a fast machine, its span began before the edge had started. The page rightly did not call that trace complete | It waits for the span's length first |
| `TestACalleesPageHasItsOwnOnset` | Just after midnight, UTC | The page adds the date to a time of yesterday | It expects that date |
| `TestFullDisksCommitLateSpansWhoseFingerprintsLeaveAfterwards` | 1 of about 570 runs | It needs fingerprints that only three edges hold, but let the other edges store files again while repair was still placing third copies. No spans then had to wait | The others refuse files for 20 s longer |

In the last test, some of the late spans were counted at once in 222 of 451 runs, so those runs tested less than they were meant to.

## A wrong guess, and what it found

Before that failure had been seen again, the suspect was a disk too full for a commit. In a quarter of the runs, some edge was far into its reserve, and once it had no byte free.
There are two causes. A copy that closes a segment is not checked for room at all, and copies that are made side by side each find the same room free.

[segment-fills.patch](segment-fills.patch) limits the first to a sixth of the reserve, and counts the copies that are under way. The limit alone changed little. With both, the least free space in 40 runs was 583 KiB, of a reserve of 614.
It is not applied: the test never failed for this reason, and the other tests of full disks have not been run with it.
