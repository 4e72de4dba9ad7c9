# How a voter comes back

## The problem

Raft assumes that a member never forgets a vote or an entry. A voter restored from a copy of its directory has
forgotten both, and looks healthy. With voters A, B and C: A and B commit a write, A goes back to an older disk, A and C
elect a leader, and the write is gone. etcd's remedy is an operator who removes the member first. We have no operator.

## Options

**Compare the disk with what the leader knows.** The leader has each member's matched index, so the check would be
exact. But etcd 3.7 keeps that private (apart from one process-wide expvar), and it says nothing about a damaged
database. Not built.

**A counter on disk that others remember.** Each node raises a beat every 2 s, and tells the voters outside etcd,
since the check is needed just when there is no quorum. It cannot see a rollback of less than one beat.

**Never trust own data while the others have a quorum.** Every restarting voter is removed and added again as a learner.
An old disk of any age, a corrupt one and an empty one then need no detection for etcd's sake, and the recovery path runs at every
restart, so it cannot rot unnoticed.

We use the last two (804af96). The beat decides the node's identity, and who may vote when the whole group starts. For a
rollback within one beat, a cold start lets only the majority with the longest logs begin (a8d27eb), so the longest log
is in the first quorum and wins.

The price is a moment with two members instead of three. If a second voter dies for good just then, the group waits
until that one is started again, empty if need be. A whole restart took 0.1 s with a small database, and 0.7 s
with 100,000 names.

## What we got wrong

- **Waiting for etcd's `ReadyNotify`.** With 100,000 names, restarts averaged 3.2 s. Timing each step showed most
  at about 0.6 s and some at 7 s, which is etcd's request timeout. Our reading is that the member's own announcement reaches it inside the
  snapshot, so the wait for it never ends. A linearizable read proves the same thing, and the mean fell to 0.7 s.
- **A founder that gave up on itself.** A new group's first voter saw "one sound voter of three, no leader" in the moment
  before its own election, and started over, for ever. It now waits for its quorum of one first.
- **`--force-new-cluster` keeps the old address.** A group moved to other ports never let its second voter in.
- **It also drops entries not yet known to be committed,** though the lost voters may have confirmed them. We found this by
  reading etcd's bootstrap, and mark the whole log committed first.
- **etcd's database has no checksums.** We add 4 bytes to each value, and compare the hashes that compaction computes anyway.
  etcd's own check for that raises an alarm that stops the whole cluster.
- **A full disk killed the process.** We ran `BenchmarkDiskUse` on a 300 MiB tmpfs and filled that with `dd` after 4 s:
  etcd panicked. A voter now keeps a ballast file, and blocks allocated past its database's end, and the same run
  finished its 6,000 writes. The suite does not repeat this, since it needs a mount.

## When etcd gives up

etcd answers a failed write by ending the process, from a goroutine that holds its locks, so it cannot be stopped and started again inside a process. A parent that
restarts the node would change its process id, which `cluster.json` and signals rely on. So a hook in etcd's logger runs the program anew with `exec` (19dcb6e). The first
version left the group at once. Reading it again, we saw that it would then restart onto the same failing disk, and exit. Now the node stays, as if its etcd were stuck, until the disk takes
the note that its log must not vote (a8e48e5). A panic inside bbolt does not pass through that logger, and still ends the process.

## Read against etcd's source

We checked the limits on transactions, compaction, leases, the promotion of learners and the transfer of snapshots in etcd 3.7.4. Three things disagreed with our code (79db549):

- **The default quota is 2 GiB.** Past it etcd raises an alarm and refuses every write, and the alarm outlives a restart. Nothing of ours cleared it. The quota is now off.
- **A member also stops as "removed" when it calls one that has been replaced,** since both refusals are status 403. We then marked its sound data as useless.
- **A learner had one minute to catch up,** and started from nothing each time. A large database on a slow network could never arrive.

## Idle cost

Halving raft's heartbeat rate (100 ms to 200 ms) took three voters from 4.6% to 4.0% of a core. That leaves only five
ticks to randomize an election over, so we kept 100 ms. At 80 nodes, a fifth of the benchmark's CPU went into
decoding every member's record at every join; records are now decoded once (338b128).
