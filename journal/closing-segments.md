# Closing a segment safely

## The problem

When a writer goes silent, its open segment must get a final length that holds every acknowledged frame. The writer may be only
paused, any holder may have lost power, and a copy may be damaged.

## One rule for every case

Each holder gives a *claim*: at least as much as it ever confirmed. One that does not answer claims infinity. A frame is
acknowledged by two holders, so the second largest claim bounds what was acknowledged. The segment closes if the intact copies
reach that bound, waits if they do not and a holder may still return, and is Lost otherwise. The same bound tells a poll whether
its length is current. Three holders, two, one, damaged copies and destroyed disks need no rules of their own.

## The fence is in etcd, not in a file

A marker file on each holder would need room on a full disk, and could never be deleted: a writer that wakes after its spare was
fenced, closed and dropped would start it again, and acknowledge frames that nobody reads. Instead:

- a copy takes appends only on the connection that created it, so a restart fences it;
- a holder lists a new copy first, and then reads the record from etcd. The keeper fences the record first, and then the holders.
  Whichever way they race, one sees the other.

That read would put etcd on the acknowledgement path, so spares have their streams opened in advance.

## Torn tail or damage: our first answer was wrong

Each copy's header holds its synced length, overwritten after each sync. It cost about 20 µs of CPU a sync in a loop of 72 KiB
writes. We first took every bad frame past that length for a torn tail. We knew that a power loss leaves the header one sync behind, and
judged a flipped bit in just that commit too unlikely to handle.

The simulation hit it in 3 of its first 48 runs: power lost on all nodes, a flipped bit, and the lazy third copy still behind.
The keeper then reported a length as current that lacked acknowledged frames. Since 55c5098 a frame's header has its own
checksum, and only a frame that is cut short or blank counts as torn. Anything else keeps its claim, and the keeper waits for the
other holders. The price: on a file system that leaves garbage in unsynced blocks, two such copies give a false Lost.

## Other things that changed on the way

- **"Is every segment current in this poll?" cannot gate a seal.** While the leader cannot reach a busy writer, some segment is
  always behind. So each state also says up to what time it is complete, and the least of those keeps advancing.
- **Repair undid the disk's reserve.** A holder that had declined a copy for lack of room looked like one with a short copy, and was
  sent all of it (570 KB into a 1 MiB reserve, in the test written for it). Fixed in eab4ad9.
- **Patience is counted in time spent polling**, not on the clock. Otherwise a leader that was paused, or cut from etcd, would wake
  and flag every segment.
- **The keeper lists etcd on every poll.** A watch would need a barrier to prove that it has seen a spare registered a moment ago.
  Holders do not watch either, which would grow with the square of the nodes: the keeper tells them what to delete.
- **Repair writes in place.** All copies are prefixes of one string, so that is safe at any point of a crash, and three copies
  damaged in three places mend each other.

## Does the simulation see anything?

We broke the code in seven ways, and ran the package's tests with 20 seeds for each of the two simulations.

| Change | Simulated runs that failed, of 40 | Other tests that failed |
|---|---|---|
| Acknowledge on one copy | 12 | 2 |
| Skip the sync | 14 | 5 |
| A fence does not stop appends | 10 | 2 |
| A silent holder claims nothing | 11 | 4 |
| Close without copying the tail | 1 | 0 |
| A holder ignores the fenced record | 0 | 1 |
| Trust recovered frames without writing them again | 0 | 1 |

The last three need rare timing, and rest on few tests. With the real code, 1,000 runs on fresh seeds passed, in 6.5 minutes of CPU.
The simulation's pause stops a node's network, etcd and disk, but not its timers, and its disk never loses an early write while
keeping a later one.
