# When a node may go

## The problem

A8, A17, L4, L20, L21, L41 and L152 had one shape: the product said that a machine could go, and data went with it. Each fix asked about one kind of data in one shape of group.
At 1672ed94 there were three judges, and b28d206d brought a fourth:

| Judge | Asked by | Knew of |
|---|---|---|
| `dependents` | `drain`, `forget` | What etcd lists |
| `handOver` | `/readyz` | Nameless stored files, on a node that is no voter, beside one voter, for a minute without progress |
| `Filled` | `/readyz` | The named files and registered segments of a node's start |
| `Needs` | `leave`, `drain --wait` | What etcd lists, wanting three copies and no proof |

[L160](bugs/L160-drain-ignores-nameless-files.md), [L161](bugs/L161-hand-over-skipped-by-new-voters.md) and [L162](bugs/L162-hand-over-ignores-segments.md) fell between them. All three follow the replacement of a group's only voter, which takes every name with it.

## What we built

Each node lists what it holds beyond etcd's lists, and keeps that *inventory* in etcd. One function judges a departure against both lists. `handOver` and `Needs` are gone. `Filled` stays, as it answers another question: whether a new disk has its own share yet.

**The inventory is in etcd because `forget` is about a node that is away.** It cannot be asked. That place has a second use: the inventory is lost exactly when the names are, so a node that finds its own knows that its nameless files are only leftovers.

**Nameless files are copied as they are.** That is the change that removed the timer. The rest of the options were reasoned through, and not built:

| Option | Why not |
|---|---|
| Wait for the names, with a timer, as before | The center names its last delivery again only when the region next delivers. With the link cut, the timer runs out and the file's only holder is ready |
| Wait for the names, with no timer | An edge keeps nameless fingerprints for ten minutes before it knows that they are spent, and the center's wait lasts as long as the cut. Nodes would be out of their balancers that long |
| Hand over every nameless file at every start | Each ordinary restart would copy files that had just been deleted, and a node that died soon after could not be forgotten |
| Note the epoch on the disk, in place of the inventory | Voters that are restored together keep their epoch, and `forget` would still know nothing |
| Keep readiness a standing condition | In a group of two, replacing one node would make the other unready too, and the balancer would have none |

**A new disk asks about every file of the group, not only its own.** Suppose that two nodes hold a nameless file and are ready, and one is replaced. The other does not ask again, so the new one must wait until the file has a second holder. It reads that from the other's inventory.

**A node saves its inventory before it confirms a file that it was handed.** At first it did so half a second later, which we took for too short to matter. The simulation of machines replaced in turn lost the file in 3 of 150 runs:
the sender was replaced within that time, its replacement saw no inventory with the file and was ready, and the receiver went next.

**A draining node stops listing what it has handed over.** Seed 512 showed why. One edge of two left, and the other was drained onto a third before the first had been removed. The first one's last inventory still named the second as its files' holder.
So it was never removed, and the one edge that stayed refused all data for want of a second disk.

**A drain asks the nodes that stay whether they run.** With seed 9112, an edge was drained in the second in which another's machine was replaced. The old machine still had its lease, so its copies counted, and `drain` said that the edge may go. `forget` then rightly refused.

## Costs

- A node that starts with no inventory, as each does once at the upgrade, lists the group's files once before it is ready.
- After a loss of etcd's data, a nameless file is read once by each node that is to keep it.
- `leave` and `drain --wait` now want two proven copies, like `drain`, where b28d206d wanted three listed ones. A center that is over its share keeps no third copies.
- A file whose only copy can never be read keeps new disks unready, until its holder is replaced or written off.

## The test

`TestAnOperatorsStepsLoseNothing` draws steps on real processes, since a simulated etcd has no voters to change. Its first run found [L170](bugs/L170-first-window-chosen-too-early.md), and fresh seeds found [L171](bugs/L171-drain-leaves-one-copy-of-the-last-frames.md).
On the code before this design, seed 743 loses the center's history within two steps.
