# Backing up the center

## The problem

The manual said what a restored center does, but not how to take a backup. A center with a bucket needs none. One without has up to 13 months of history on its own disks.

## Options

Only the last was built.

| Option | Why it lost or won |
|---|---|
| Copy the directories while the nodes run | Compaction deletes files that the copied etcd data still names, and etcd's own files can be torn |
| Stop and copy one node at a time | No pause. But with more than three nodes, or uneven disks, no node has every file, so the copies would be of different moments |
| Stop all nodes for the whole copy | Consistent, but hundreds of gigabytes take longer than a region's default spool lasts |
| **Stop all, hard-link the store, start, and then copy** | Consistent for any number of nodes. The pause is a restart and a copy of etcd's data |

The test takes its commands from the page, so the two cannot drift apart.
