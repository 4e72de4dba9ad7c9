# Damage to one node, and faults of a role's holder

Two tests on real processes, written and run by a model. Both are behind flags, and need root.

```sh
go test ./test -v -run OneDamagedNode -damage-seeds 1,2,3 -timeout 60m
unshare -nm sh -c 'ip link set lo up && go test ./test -v -run ARolesHolderFails -all-roles -timeout 60m'
```

The first runs of each test shared 22 cores with other work, at load averages of up to 1,000. From 18:00 to 18:12 the machine ran none of them.

## One damaged node

`TestOneDamagedNode` takes one edge and one center through each kind of file. The seed draws the damage (a flipped bit, short, missing, no permission, read errors, an old copy, another installation's),
whether it hits all files of the kind or a third, and whether the node runs. The plan was 30 fresh seeds. **That was not reached, and none runs in CI.** In the first runs no seed passed with all nine kinds; [later ones](#later-seeds) did.

| Seeds | Disks | Result |
|---|---|---|
| 101 to 104 | Shared, and saturated | Stopped. Five victims did not rejoin in 2 minutes. In the one that was read, the sound nodes kept losing their quorum too |
| 101 to 105 | tmpfs | All failed, with the 12 minutes' halt inside them. Of 114 recoveries (damage to a running node has two) it made 109 by itself, 2 after its process ended, and 3 after asking for help. Three victims missed the wait for their first, undamaged restart |
| 201 to 211 | tmpfs | Stopped, starved of CPU, after 6 recoveries. Two victims were not ready in 2 minutes, while leases were being lost |
| 301 to 306 | tmpfs | Stopped, starved, before any outcome |
| 2, three kinds | tmpfs | Passed |
| 1, three kinds | tmpfs | **Failed:** counts were exact and the audit held, but 75 of 2,353 cut calls were missing. The cause is not known |

In 101, 102 and 104 the audit found counts short in its final answers. It asked while about 60 windows were pending, which hold late spans of earlier ones. 102 had none short of 291 once it had caught up.
For the other two too few later answers came to show that.

### Later seeds

These had all nine kinds, and their disks in memory. Seeds up to 43012 ran at be46f6bf, and the others at 017415f4 with the fix of B20. None was repeated.

| Seeds | Cores | Result |
|---|---|---|
| 43001, 43002, 43005 to 43015, 43024 | Six, shared with other tests; twelve for 43024 | Passed. No cut call was missing, and data was up to 119 s old |
| 43003 | Starved | **Failed:** the center counted another installation's spans. That is [B20](bugs/B20-foreign-store-applied.md) |
| 43004 | Starved | **Failed on time:** the region pushed back throughout, twice took nothing for over 15 s, and data was 5 minutes old. The audit held and counts were exact |
| 43016 to 43023 | Starved badly | **All failed:** a group did not serve for over 15 s. In 43016 and 43023 sound voters left their group, and in 43018 the victim was not ready in 2 minutes. In 43016, 43017, 43019, 43020, 43022 and 43023 **an outage left a window unmarked**. In 43018 to 43022 windows were still pending when the audit's time was up |
| 43025 to 43030 | | Not run |

By a mistake in pinning, 43016 to 43023 shared six cores with three more seeds and other tests for their first eight minutes, at load averages of up to 700. Sound voters lost their leases and their quorum.
Counts were short only in the final answers of centers that still had windows pending. But for 43021, that was the first center alone; the other two were asked later, and had all.

**43021 had not caught up 12 minutes after its last fault, and why is not known** ([D21](bugs/D21-silent-stalls.md)). The region committed each window within seconds, on cores that stayed full. The center took 6 minutes over one delivery of four windows,
and the shipper gave way four times because its windows did not move. So its final counts were never seen.

**The unmarked outages led to [G39](bugs/G39-stalls-hide-an-outage.md).** In 43017 the audit's requests failed at every edge for 5 to 10 s, four times, and a window of each outage was listed as complete. Most attempts got no answer, and some were told that the node was out of touch.
The nodes logged that no cut was being made, or that none could store data on two disks. No count was wrong. Two ways in which a stall hid an outage are fixed. The audit also reports one where every answer merely takes over 2 s, and nothing is missing. Which of these it saw here is not known.

## Roles

`TestARolesHolderFails` sends for 40 s while the fault lasts, and checks counts, joins and a data age of three minutes before it lifts the fault. The audit runs throughout.
A cut drops only the role's own traffic: peer ports for the leader and the keeper, the link for the shipper, and raft for etcd's leader.
Before it, the cases `hung_leader_disk`, `hung_disk`, `leader_cut_from_two` and `shipper_cut_off`, and `TestFullDisks`, had parts of this for the leader and the shipper.

| Holder | Hung disk | Full disk | Blocked log | Cut |
|---|---|---|---|---|
| Leader | passed | passed | passed | passed, with data up to 99 s old |
| Shipper | passed | passed | passed | passed |
| The center's keeper | passed | exact (a) | passed | failed twice, and passed after [D44](bugs/D44-cut-off-keeper.md) |
| etcd's leader, region | exact (b) | exact (b) | passed | passed |
| etcd's leader, center | passed | passed | passed | passed |

The table has each row's last run that the halt did not fall into. Earlier ones:

- (a) The check passed during the fault, and the run was stopped before the audit's verdict.
- (b) The check passed. The audit failed on marks that the test's set-up caused: it copied all nodes' files to new disks, which is a restore. It now starts them empty, and these two were not repeated.
- At a load average of several hundred, the leader's cut gave data 3 min 22 s old.
- In the same minutes, while a backlog drained, the audit found that a center went back in two clusters (leader, blocked log; shipper, hung disk). In the one that was read, PromQL gave no state for applied windows about two minutes old. That fits [G29](bugs/G29-graphs-withhold-applied-windows.md), since a backlog makes spans late.

At 017415f4 with the fix of B20, **all 20 passed in one run**, six at a time on six cores. Data was up to 88 s old. A run before it was stopped after two minutes, with no verdict, as its cores were starved.
