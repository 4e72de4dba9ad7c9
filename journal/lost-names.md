# Files that outlive their names

## The problem

The store deleted every copy that had no name in etcd. A group that lost all of its etcd data started empty, and so deleted
all of its files within 15 minutes. On a center of one node, one damaged byte in etcd's log was enough. The center's models
cannot be made again: the regions delete theirs once they are confirmed.

## Options

We built only the last.

**Back up etcd to plain files.** That turns the loss into a restore, but the windows since the backup are still deleted.

**Keep every nameless file once the group's epoch has changed.** That keeps the bytes, but nothing says what they are, or when they may go.
It also misses voters that are restored together, which keep their epoch.

**Label the files, and let their owner decide** (e4e9041). A model's label has its entry, and the label of its sums has the whole record. The
store keeps a labelled file that has no name when the node starts. The ledger deletes it once it has the same window elsewhere, or has expired it.
No step needs to know that etcd was lost. Before the ledger books a gap, it asks every node for such files and applies them first, through
the ordinary booking. The region does the same with its spool before it begins a new chain.

The price is a label on each file, which counts for retention, and a file for each empty window. Without that, every outage would be a hole
in the recovered chain, and the backlog that came after it would be hidden.

## What needed care

- **A nameless model is not always a confirmed one.** A delivery stores up to 16 windows at once, and a crash can leave the second without the
  first. Applying it would mark the first as lost, though the region still has it. So a label says where its delivery began, and a window
  is applied again only if a later label, or the region, shows that it was confirmed.
- **Sums outlive models,** by 12 days with the default settings, so they are irreplaceable too. They are named again in place, which also saves making them.
- **Several nodes recover at once.** The first version failed a delivery when another node got there first. A test with many notes met that by chance.

Segments were not recovered at first; [A7](bugs/A7-intact-segments-unread.md) says how they are now.

## Restoring both ends

**At different moments.** The center told its own restore from the region's by the skipped windows, and then let late spans through. If the region
had gone back further, a resend counted twice. Hiding late spans at every break would close that, at the cost of honest ones after each restore of the center.
Instead each entry names the process run that sealed it. No run outlives a restore, so the same name on both sides of a gap proves that there was none.

**To the same moment.** Then the chain is whole, and nothing counts twice. But nobody remembers what was acknowledged after the backup, and windows
that had late spans showed as complete. In the data this is exactly a power cut. What differs is the file system, so a voter records the inode and creation time of one file
(79db549). We did not use its change time, which `chown -R` moves, as Kubernetes does when it mounts a volume. Snapshots of whole devices get past this, and moving all voters
to new disks at once marks a day of windows for nothing.
