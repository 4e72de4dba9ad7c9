# D65: a node that is just at its disk budget refused on and off

**Status:** fixed.

**Found by** a simulation that failed 15 runs of 27.

**How it showed.** A node took new data, and was refusing it again five minutes later.

**Cause.** One threshold both began and ended a refusal. An idle node's use swings by 12 KiB with the test's short windows, and by 48 with the default ones, since each probe that starts a segment takes a block until the next commit. A node within that much of its budget therefore changed its answer with every window.

The flaw was in release 732badbd too, and a change in sizes brought the test onto it. The test fills the disks, and then sets the budget to half of what they hold. The keys leave for the center, and the fingerprints stay:

| Bytes on one node | Keys | Fingerprints | With idle segments | The new budget for data |
|---|---|---|---|---|
| 732badbd | 148,523 | 102,864 | 115,254 to 127,542 | 110,400 |
| With [one index](../one-index.md) | 154,120 | 75,968 | 88,358 to 100,646 | 100,320 |

**Fix.** A refusal for disk ends only once the node has room for those blocks and 1% of its budget. An earlier try with a margin had failed; by the table, one under 11,962 bytes still ends the refusal.

That made `TestTheSameProfileCountsOnceAfterItsFingerprintHadToGo` fail 13 runs of 16. It frees a full disk and sends at once, and a node looked at its disk only once a second.
It had passed because the node happened to have 572 bytes of room just then. A node now reads the free space again before it refuses a request for a full disk, at the cost of one system call.

The table showed a second fault. A span that is a trace by itself now has 22 bytes of keys, where it had 15. Intake still reserved 27 bytes a span for its keys and its fingerprint, which take 33. It now reserves 33.

**Cost.** A node that has refused waits for that much more room, which is 66 MiB on a disk of 8 GiB. One commit of a loaded region frees far more.

**Tests.** `TestFingerprintsThatFillTheDisksExpireAndAResendIsTakenMeanwhile` in `test/sim`, as it was first written, and `TestIdleSegmentsDoNotEndARefusalForDisk` in `internal/edge`.
