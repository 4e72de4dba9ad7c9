# K1301: tests of real processes fail when their machine stalls

**Status:** no bug found in the product. The tests' checks are unchanged.

**Found by** CI, and by repeats of `TestTwiceTheLoadThatARegionCanCarry` ([D600](D600-a-floods-first-limit-refuses.md)) and `TestRollingUpgrade` ([the group version](../group-version.md#the-test)).

**How it showed.** The first gives up requests, which it forbids. The second finds a window that is marked as down.

**Cause.** We repeated them on a shared machine of 32 cores, with their files in memory, at load averages of 100 to 1,100. Every failure fell into one of two episodes, and each of those failed separate clusters at the same time.

| Episode | What we saw | What failed |
|---|---|---|
| Too little CPU, at a load average of about 1,000 | The senders, which are outside the product, fell 2 to 29 s behind. Merges of a few kB took 3 to 49 s, and data grew over five minutes old | Three runs of the overload test, and two of each test of captures |
| Two minutes at a load average of up to 1,135 | Single nodes answered nothing for about 25 s. One such stall began in the same second in two clusters. The kernel reported stalls for memory in those minutes, so that is the likely cause | One run each of the overload test, the rolling upgrade, the captures in two regions and the full spool ([K1173](K1173-backlog-loses-its-joins.md)) |

Outside them nothing failed. In the overload test's first nine passes, the slowest acknowledgement took 0.1 to 0.6 s of the 5 s allowed, an edge had at most 412 of 512 MiB, and data was at most 39 s old.

**A wrong guess.** Two earlier failures of the rolling upgrade left no logs, and we suspected that a restart itself brings a region near the 2.5 s of an outage. So in four runs we listed the gaps between a region's acknowledgements.
The longest was 1.24 s, and the load's own pauses reach 0.9 s. That does not say what those two failures were.

**Not ruled out.** An edge computes on threads of low priority, which its garbage collector must wait for. On a starved machine that may make a stall longer. We did not measure it.

**Fix.** One cause of such stalls is gone: the tests keep their files in memory, unless the disk is their subject. The proposal to let the audit excuse the machine's stalls was not taken, as it could excuse the system's own.
