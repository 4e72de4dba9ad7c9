# Two long drills on one machine

[`test/drills`](../test/drills) runs [the plan of 32 faults](fault-check.md#the-plan-of-32-faults), and 40 minutes of a region on small disks, as processes on one machine.
**Both failed on time.** Each node had its own network namespace and ext4 disk. A power loss dropped unsynced writes, and the link had 20 Mbit/s, 150 ms round trips and 0.5% loss.

The machine was a 32-vCPU AMD EPYC VM that other tests used too, with a load average of 60 to 800. So the times are no measure of six machines of their own. But neither drill has passed anywhere on this code.

## The plan of 32 faults

It had its seed, its 300,000 spans/s and its timing. The six edges had two cores each out of ten, so four of them shared one. Disks were 8 GiB; two were in memory, and four on the machine's one busy disk.

| Run | What happened |
|---|---|
| 1 | Stopped after 12 minutes: one `load` process could not generate the rate on busy cores. It is three now |
| 2 | Void: the whole machine froze for 12 minutes. It was short of memory, of which our disks and nodes held about half |
| 3 | Stopped after 11 minutes, with a commit 243 s after its seal. It showed the two faults below |
| 4, with those mended | All 32 faults. **Failed:** windows were committed up to 338 s after their start. Four that were committed over 180 s after the last fault were still 210 to 278 s old |

In run 4 the region pushed back until the load ended, and took 299 of the 417 million spans. No request was given up.
**Its counts were not checked:** the machine's disk ran low while the audit waited for the last windows, and we stopped it.

- **A finished model was thrown away.** The leader's check takes 7 to 15 s when it must decode the model itself. A death in that time changed the tenures, which failed the commit. New owners now wait for it.
- **No checkpoint was made** while intake pushed back for disk, just when they were needed. They now go by the room that is really free. Five were still left out in run 4.

What is left, by our reading of the logs:

- **Each commit after a fault issues most tenures anew,** to even them out. They replay what they had read ahead, for 10 to 39 s, so a region that is behind gains only 10 to 30 s a window.
- **8 GiB disks are too small once commits are late.** Segments of three windows count twice toward a full disk. That stops intake, and the senders' queues then make the next windows larger: 80 MB models in place of 57.
- **A region that is short of disk holds no raw data,** so its leader decodes each model before the commit, on one core.

## Forty minutes on small disks

Three edges had one busy core and 1.5 GiB of disk each, and default settings. The load was 30,000 spans/s of 500 services. Each edge lost power twice in turn. Then came three minutes at 300,000 spans/s,
four times what the disks can keep the fingerprints of, and a cut of the link until the spool had been full for a minute. A first try with 1 GiB could not hold the plain load, and the second was void, as above.

| | |
|---|---|
| The kills | Every window was committed within 30 s of its seal |
| The overload | The disks filled within 20 s. That window was committed **432 s** after its seal, with the machine's load at over 700. Two leaders gave up on it, as their own part took too long |
| The cut | The spool was full after 11 minutes, and drained by itself |
| Afterwards | **Failed:** 13 minutes after the link healed, the edges still refused for their disks in each minute, and the load had only just caught up. Commits were 4 to 67 s after their seals |

By then an edge had 1,700 MiB of memory, against 850 at first, within its budget of 2 GiB. It had 9 or 10 threads as before, and 250 to 320 descriptors against 90 to 120, with 2,048 requests still in flight.
Its disk had 1,080 MiB against 580, with 595 in stored files and 297 in segments. As the region never came to rest, this shows no leak, nor that there is none.
The disks were too near their limit for the plain load, once its fingerprints had built up: we had sized them from the first minutes. We did not test whether keys fill a slow link.
