# Q123: a quiet service that stopped was not listed, or was said to have been in a surge

**Status:** fixed.

**Found by** scripted traffic on real processes, run by a model.

**How it showed.** A service with five requests a window stopped. Its page had no such change, or said that its traffic had doubled from its fifth window until the stop.

**Cause.** A step in traffic had to be four times the spread of the usual windows. Chance alone spreads a count of under 16 bursts by more than a quarter, so no stop could pass. The silent windows then counted as usual, and the time before them stood out as a rise.

**Fix.** A fall to under a twentieth is compared with the spread beyond chance. A rise is compared only with the windows before it, if those after it have less than half their traffic.

These are the changes listed in 2,000 drawn series of 71 windows, which stop for the last 25 or go on. The middle figure is from allowing for chance as if each request came alone, which lost.

| Requests a window | Stops listed: before, middle, now | False rises in those: before, now | Changes in those that go on: before, now |
|---|---|---|---|
| 2 | 0, 685, 704 | 137, 17 | 0, 0 |
| 5 | 0, 1,799, 1,981 | 24, 2 | 0, 0 |
| 10 | 55, 1,982, 1,999 | 6, 0 | 0, 0 |
| 20, in bursts of 5 | 1, 3, 1,882 | 68, 3 | 0, 0 |
| 50, in bursts of 5 | 40, 373, 1,999 | 3, 2 | 0, 0 |
| 100, in every 2nd to 16th window | 0, 0, 0 | 0, 0 | 0, 0 |
| 100, switched on or off with odds of 0.3 a window | 635, 678, 905 | 70, 30 | 263, 278 |

**Tests.** `TestAQuietServiceThatStopsDidNotRiseBefore` and `TestChanceSeldomHidesThatAQuietServiceHasStopped` in `internal/center/analysis` failed before.
