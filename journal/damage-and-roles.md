# Damage to one node, and faults of a role's holder

Two tests on real processes, written and run by a model. Both are behind flags, and need root.

```sh
go test ./test -v -run OneDamagedNode -damage-seeds 1,2,3 -timeout 60m
unshare -nm sh -c 'ip link set lo up && go test ./test -v -run ARolesHolderFails -all-roles -timeout 60m'
```

All runs below shared 22 cores with other work, at load averages of up to 1,000. From 18:00 to 18:12 the machine ran none of them. **They need repeating on a quiet machine.**

## One damaged node

`TestOneDamagedNode` takes one edge and one center through each kind of file. The seed draws the damage (a flipped bit, short, missing, no permission, read errors, an old copy, another installation's),
whether it hits all files of the kind or a third, and whether the node runs. The plan was 30 fresh seeds. None has passed in full.

| Seeds | Disks | Result |
|---|---|---|
| 101 to 104 | Shared, and saturated | Stopped. Five victims did not rejoin in 2 minutes. In the one that was read, the sound nodes kept losing their quorum too |
| 101 to 105 | tmpfs | All failed, with the 12 minutes' halt inside them. Of 114 damages the node mended 109, ended and mended 2, and asked for help with 3. Three victims missed the wait for their first, undamaged restart |
| 201 to 211 | tmpfs | Stopped, starved of CPU, after 6 damages. Two victims were not ready in 2 minutes, while leases were being lost |
| 301 to 306 | tmpfs | Stopped, starved, before any outcome |

In 101, 102 and 104 the audit found counts short in its final answers. It asked while about 60 windows were pending, which hold late spans of earlier ones. 102 had none short of 291 once it had caught up.
For the other two too few later answers came to show that.

## Roles

`TestARolesHolderFails` sends for 40 s while the fault lasts, and checks counts, joins and a data age of three minutes before it lifts the fault. The audit runs throughout.
A cut drops only the role's own traffic: peer ports for the leader and the keeper, the link for the shipper, and raft for etcd's leader.
Before it, the cases `hung_leader_disk`, `hung_disk`, `leader_cut_from_two` and `shipper_cut_off`, and `TestFullDisks`, had parts of this for the leader and the shipper.

| Holder | Hung disk | Full disk | Blocked log | Cut |
|---|---|---|---|---|
| Leader | void (halt) | exact (a) | exact; the audit failed (b) | exact, but 3 min 22 s old (c) |
| Shipper | exact (a, b) | exact (a) | passed | passed |
| The center's keeper | passed | exact in one run, void (halt) in another | passed | **failed: [D44](bugs/D44-cut-off-keeper.md)** |
| etcd's leader, region | exact (a) | exact (a) | passed | passed |
| etcd's leader, center | void (halt) | void (halt) | passed | passed |

- (a) The check passed during the fault. The audit failed on marks that the test's set-up caused: it copied all nodes' files to new disks, which is a restore. It now starts them empty; no run of that has finished.
- (b) While a backlog drained, PromQL gave no state for windows about two minutes old that were applied, in two clusters at once. The cause is not known.
- (c) In the same minutes the two rows that started with it took over three times their usual time too. Whether the cut had a part in it is not known.
