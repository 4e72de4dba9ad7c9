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

- **Replays took 10 to 39 s,** so a region that is behind gains only 10 to 30 s a window. We first blamed the evening out of tenures, [wrongly](bugs/D15-kills-in-turn.md).
- **8 GiB disks are too small once commits are late.** Segments of three windows count twice toward a full disk ([D47](bugs/D47-segments-count-twice.md)). That stops intake, and the senders' queues then make the next windows larger: 80 MB models in place of 57.
- **A region that is short of disk holds no raw data,** so its leader decodes each model before the commit, on one core. A late commit now leaves that to the center.

### At 37b61416

**Failed on time, with exact counts.** Each edge had two cores of its own out of 14, but the senders, which took nearly four, the centers and the drill below ran on the same 14. The machine's load was 33 to 429.

| | |
|---|---|
| Data age | Up to 597 s. Eight windows that were applied over 180 s after the last fault were 208 to 401 s old |
| Push-back | From the third minute of faults until the load ended. The region took 170 of the 417 million spans, and no request was given up |
| `check`, with its limit on age lifted | Passed: all 170 million counted once, no cut call missing, worst error 1.08% |
| The audit | No wrong answer in 17,223. **Failed** on recovery, and on an export of one window, which timed out at each of the three centers. We did not find out why ([D21](bugs/D21-silent-stalls.md)) |

It had fewer cores than the sizing asks for, so it does not show whether the changes since run 4 help.

## Forty minutes on small disks

Three edges had one busy core and 1.5 GiB of disk each, and default settings. The load was 30,000 spans/s of 500 services. Each edge lost power twice in turn. Then came three minutes at 300,000 spans/s,
four times what the disks can keep the fingerprints of, and a cut of the link until the spool had been full for a minute. A first try with 1 GiB could not hold the plain load, and the second was void, as above.

| | |
|---|---|
| The kills | Every window was committed within 30 s of its seal |
| The overload | The disks filled within about 10 s. That window was committed **432 s** after its seal, with the machine's load at over 700. Two leaders gave up on it, as their own part took too long |
| The cut | The spool was full after 11 minutes, and drained by itself |
| Afterwards | **Failed:** it refused requests in every minute until the load ended, 16 minutes after the link healed. It did take the whole rate, and from 180 s after the heal no window was over 171 s old |
| Counts | `check` passed |
| The audit | **Failed** on that push-back, on [G29](bugs/G29-graphs-withhold-applied-windows.md), and on one export of the overloaded window that timed out |

| An edge | At minute 3 | At the load's end | 10 minutes later |
|---|---|---|---|
| Memory, MiB | 820 to 930 | 1,670 to 1,770 | 950 to 1,180 |
| Threads | 9 to 11 | 8 or 9 | 9 to 11 |
| Descriptors | 89 to 116 | 159 to 332 | 71 to 90 |
| Disk, MiB | 580 | 1,060 | 645 |

The last column is with no load, so it shows no leak, but not a return under load. The disks were too near their limit for the plain load once its fingerprints and keys had built up: we had sized them from the first minutes.
We did not test whether keys fill a slow link.

### At 84c6e7f1

**It did not finish, so it has no verdict and its counts were not checked.** The disks were in memory. Through the kills and the overload, each window was committed within 22 s of its seal
([D51](bugs/D51-refusing-starves-the-commit.md)). During the cut, the plain load was refused for up to about half of each minute with `this node's disk is full` ([D47](bugs/D47-segments-count-twice.md)).

After 9 minutes of the cut the region pushed back with `the keys that join calls fill their room`. The drill waits for `the spool is full`, so it never healed the link, and gave up.
A region gives the first reason if both hold, and the second only if its models fill the spool before its keys pass their room. The drill was left as it is.

## Kills in turn

For [D15](bugs/D15-kills-in-turn.md), each of six edges lost power in turn, one every 8 s for 6 s, 24 times, at 60,000 spans/s of 500 services. Every window was applied within 155 s of its start, and none was marked.
`check` found all 28 million spans once. The audit failed only on [G29](bugs/G29-graphs-withhold-applied-windows.md).

The first checkpoints all failed, as the node that had died led etcd. They are now tried again, which only the simulation has tested.
