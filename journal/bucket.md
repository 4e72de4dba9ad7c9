# History in a bucket

**Problem.** Thirteen months of 12 regions take over 10 TB for each of three copies, and a center that loses its disks loses all of it.

## Choices

**What goes there.** The plan had blocks and older models, with each committed manifest, and a rebuild that applies the models again.
That would take 48 hours of models through applying and joins, at 45 CPU-seconds each: 430 CPU-hours for 12 regions. And the regions no longer have the keys for those joins.
So every file that the ledger names goes there, with a snapshot of the ledger's keys. A rebuild puts the keys back and decodes nothing. To the regions it looks like a center that was restored from a backup, which they already handle.
It costs the upload of each window's sums and keys too.

**One snapshot, or one for each region.** Owners could upload side by side. But a region's record of its joins names other regions' windows and the numbers of their answers.
Snapshots of different moments would let a number be used again after it had counted as joined, and its calls would be missing with no mark. So there is one snapshot, and one node uploads.
That node's network is the limit.

**Where the bucket sits.** Inside the store it would be a fourth holder, but then every file keeps its key in etcd, and repair must know which files need no copies.
Behind the store it is two methods: a read that the disks cannot serve goes to the bucket, and taking a file off the disks is deleting its name. Nothing is copied back. The query engine's memory is the only cache for old data.

**What may be deleted.** "Whatever the manifest lacks" destroys a history that the center has not read. An uploader deletes only objects that it knew of before it took a snapshot that lacks them, and only after it has stored that snapshot.
A name is never used twice, so this needs no clock and no fence. If the bucket ever had a later snapshot than the center's own, the center deletes only what its own ledger has named.

**When an object counts as lost.** The first sketch took "no such key" for a lost file. A mistyped path would then have made one query erase the manifest. Now that takes a bucket whose newest snapshot is this center's.

**When a file may leave the disks.** At first that was as soon as it was uploaded. A test that swapped in an empty bucket for ten minutes then lost windows: they were uploaded to the wrong bucket, and left the disks.
Now nothing is uploaded to a bucket that lacks the center's snapshot, and a file leaves only once a stored snapshot names it.

**Checksums.** S3 verifies an upload, but not a range that is read. A block's sections have no checksums of their own, as the store has one for each page. So objects have the same pages, for 0.05% more bytes.

## What it costs

- A snapshot is read from etcd every two minutes: about 4 MB of JSON for each region.
- A file can be replaced between the snapshot and its upload, and the round then starts again. Small files go first, since those are the ones that change.
- An empty center takes no window while its bucket is away. It cannot tell a first start from a rebuild.

## Disks that hold only minutes

**Problem.** A full region's new minute takes 306 MB: 59 of model, 141 of guide, 69 of ends, 30 of sums and 7 of anchors. Five disks of 8 GiB keep 4.8 GB of uploaded files, which for twelve regions is 80 seconds.
So joins, compaction and nearly every query read the bucket. All were written for a disk, and read thousands of small parts one after another, each after a round trip to etcd to learn that the file had left.

`TestACenterWithSmallDisksKeepsUpOnASlowBucket` has four regions of 100 services, disks as much smaller, and a bucket that takes 30 ms for a read. Times are virtual.

| In 22 minutes | Before | After |
|---|---|---|
| Reads of the bucket | 39,154 | 511 to 773 |
| The slowest minute's joins | 15 s | 2.4 s |
| With its compaction | 87 s | 2.4 s |

The changes were not measured one by one:

1. Joins and compaction read a file that is only in the bucket in chunks of 2 MiB.
2. A step reads its lists side by side, and the node keeps their keys in memory. An LRU was the first try. But a step reads all keys in turn, and chance matches of 40-bit prefixes draw in 32 minutes or more, which may not fit. An LRU then has none, so the oldest windows go first.
3. A round starts as soon as new files take an eighth of the cache. Two minutes of twelve regions are 7 GB. The first version counted only windows' files, and left new blocks on the disks for a whole round.
4. Three models upload at once. To SeaweedFS on the same busy machine, one went at 76 MB/s and three at 147, for 0.4 CPU-s each. Twelve regions need 61 MB/s.
5. A guide and a file of anchors have a Bloom filter of their keys, of 0.3 MB. A search looked for each cut call's key in a page of every model in reach, which is up to 372.

**What it costs.** A model that has left the disks is never made lean, so it takes 200 MB in the bucket until it expires.

## Not tried

A real cloud's bucket, or five nodes with full-size files. The protocol ran against a bucket in memory that fails, and the client against SeaweedFS.
