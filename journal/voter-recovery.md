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

We first used the last two (804af96), and let a sound majority resume its etcd after 5 s. That lost acknowledged data for good. Kill A; copy B; run B and C; kill both; put
B's copy back; start A and B. Nobody present had seen B's later beats, so the pair went on, and C then discarded the longest log. We had noticed that the directory was a copy, and not used it.

## One way to start

The rules now come from a model (`test/models/voter.pml`), and are one pure function, `step`. For a start without a leader we weighed two mechanisms, and built the second.

**Resume etcd, and let raft elect.** It keeps the members, and costs nothing. But a running voter's log cannot be read, so "the best log leads" cannot be promised. And a voter that has
kept its old log through a broken join is no member any more, so it needs the other mechanism anyway.

**Always open from one log.** Those heard stop etcd and pledge; the best log forces a new cluster; the rest join as at any restart. The path for disasters then runs at every cold start.
Killing all three voters stopped writes for 2.8 to 3.2 s in four runs of `TestProcesses`, and five for 3.6 to 4.5 s. The price: a voter that has lost its quorum must leave and rejoin
once another restarts, which takes up to 20 s if the third has only just died.

What etcd needed that the model does not show:

- A forced new cluster leaves a learner a learner, so we append its promotion to the log. A voter's new log can then count from the moment it has caught up.
- It keeps the cluster's id and the term. By reading, a resumed old leader could then take the opener's answers as its own quorum. The opening's number is now the term.
- Replacing members can shrink five voters to three, whose quorum is two. Three others are then no proof, so the count of members is read from the log.

## A start by two

A pair cannot tell a destroyed third from one that holds what a rolled-back disk forgot. Refusing to start would make every power cut with one dead machine need a person. So the pair starts, and writes
down whom it did not hear and where its log ended. Every node remembers the furthest commit that it saw, and compares. We extended the model, but only after writing the code: each of its four new clauses has a counterexample without it.
It also showed that a pair must take its term from the clock, as the code did and the model did not.

A returning voter's uncommitted tail does not count as evidence: a deposed leader nearly always has one, and each would mark a day for good. What only the returning voter has is kept, but not counted. We looked again at counting it as late data.
Most of it is in models, whose raw spans are deleted. Those models overlap what the pair counted, by its own replay and by resends, and a model cannot be checked against fingerprints.
So adding them would trade a window that is marked as short for one that is too high by an unknown amount. It takes three faults at once, one of them a rollback that leaves no sign.

Copies are now found by the inode and creation time of the state file, which is replaced every 2 s. The lock file, which we used before, survives a restore by `rsync`.

`TestEveryMixOfDisks` explores `step` itself, in 43,701 states with two openings; three (164,052 states) passed once. With three, it finds the removal of the suspect rule and of the pledge. It does not find the removal
of the rule that a lone opener admits only its guests, which needs a rollback in mid-run; a script and the model cover that.

## What we got wrong

- **Making every node rejoin after any opening.** It was simpler, but `TestProcesses` keeps one member through a power cut, and rightly. Nodes that are no voters now carry on, and testify in place.
- **Taking a missed survey for a dead voter.** On starved machines a rolling restart made a live voter leave after 2 s without a leader, and cost 30 s. One heard running in the last 10 s now counts as running.
- **Waiting for a voter that answers but cannot write.** Raft went on without it, but an opening needs its pledge. A held voter now proves its disk every 2 s, or counts as absent.
- **Defragmenting at the start.** It needed room for a whole copy just when there was none, and never ran in a rolling restart, since a joiner gets the leader's file. The leader now does it before admitting, if there is room.
- **Trusting the resolver.** With the first of two name servers silent, each lookup takes 5 s and etcd dials for 2. A restarted voter had not joined after 40 s. Passing over the silent server, it joins in 7 s.
  The resolver learns only from a lookup that outlasts the 5 s, as those of peer calls do. The first test on real processes gave names to the raft addresses alone, and the voter had not joined after 3 minutes. That is not mended.
  `TestAVoterRejoinsThoughTheFirstNameServerIsSilent` has names throughout, as `init` writes them, and fails on the first release.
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
