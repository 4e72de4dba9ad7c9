# History in a bucket

**Problem.** Thirteen months of 12 regions take over 10 TB for each of three copies, and a center that loses its disks loses all of it.

The choices and the figures up to [What changed afterwards](#what-changed-afterwards) are b28d206d's.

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

**When an object counts as lost.** The first sketch took "no such key" for a lost file. A mistyped path would then have made one query erase the manifest. Now that takes a bucket that has this center's snapshot, and none of a later term ([L1243](bugs/L1243-other-bucket-erases-history.md)).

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

1. Joins and compaction read a file that is only in the bucket in chunks of 2 MiB. All readers [now do](#small-reads).
2. A step reads its lists side by side, and the node keeps their keys in memory. An LRU was the first try. But a step reads all keys in turn, and chance matches of 40-bit prefixes draw in 32 minutes or more, which may not fit. An LRU then has none, so the oldest windows go first.
3. A round starts as soon as new files take an eighth of the cache. Two minutes of twelve regions are 7 GB. The first version counted only windows' files, and left new blocks on the disks for a whole round.
4. Three models upload at once. To SeaweedFS on the same busy machine, one went at 76 MB/s and three at 147, for 0.4 CPU-s each. Twelve regions need 61 MB/s.
5. A guide and a file of anchors have a Bloom filter of their keys, of 0.3 MB. A search looked for each cut call's key in a page of every model in reach, which is up to 372.

**What it costs.** A model that has left the disks is never made lean, so it takes 200 MB in the bucket until it expires.

## What changed afterwards

That design was written beside release 1672ed94, and knew none of its rules. These faults were found by reading unless the table says otherwise. No release had them.

| Fault | Now | Test |
|---|---|---|
| An empty center took any bucket's history, and then deleted from it | Names of objects have the installation, and page checksums cover the name | `TestACenterRefusesAnotherInstallationsBucket` |
| A file left the disks on the bucket's word for an upload | It is read back first. That doubles the traffic to the bucket, where the disks are small | `TestAFileLeavesTheDisksOnlyOnceTheBucketHasItWhole` |
| After a loss of etcd alone, the disks' copies of all that the snapshot named were deleted unproven. The simulation's check of removals found this, after we thought that eviction was the only way off the disks | They are named again, and leave like any other | `TestTheSameRequestCountsOnceAfterTheCenterAndItsRegionAreBothRebuilt` |
| A model's coverage is in its label, which went with the disks' copy. A delivery that needed it would have failed for good | Such labels are objects too | `TestTheCoverageOfAModelOutlivesTheDisks` |
| A rebuilt center showed its last windows as complete, though lost ones may have added to them | They are marked until the region reports, as after a restore | `TestACenterThatLostEveryDiskIsRebuiltFromItsBucket` |
| A center that was older than its bucket could never finish a round, as the files that it missed never counted as lost | The right bucket is one with a given snapshot or a later one | `TestACenterThatIsOlderThanItsBucketGoesOnCopying` |
| Summing a model could wait 20 s for a bucket that hung, and compaction held a delivery's memory meanwhile | 2 s, and compaction fetches first | `TestABucketThatHangsDelaysDeliveriesByTwoSecondsAtMost` |
| Files left the disks once any node had the setting, and history expired by size if all lost it | They stay until every live node has it, and nothing expires by size once one has left | `TestANodeWithoutTheBucketTakesNothingForLost`, in part |
| Keys limited to a prefix failed HeadBucket, so a new center confirmed nothing. This was found against MinIO | It lists the prefix, and errors name the operation | `TestKeysThatAreLimitedToAPrefixSuffice` |
| The client moved requests to Amazon's dual-stack host, and `AWS_REGION` overrode the URL's region | The URL decides both | `TestRequestsGoToTheHostAndRegionOfTheURL` |
| Keys were read once | Three sources are renewed. The client's default chain was declined, since it ends at a metadata address | `TestShortLivedKeysAreRenewed` |
| A bucket with versioning kept all that was deleted. This was found against MinIO | Versions are deleted by id, at one more request for each object | `TestObjectsInSeaweedFS` |

### What a snapshot leaves out

`TestEveryKeyOfTheCenterIsInASnapshotOrNeedNotBe` fails for a kind of key that is neither saved nor on its list. Three things are left out on purpose:

- **Remote write's counters.** A counter that goes back a little is read as a reset, and its whole value as new traffic. So they begin again from zero after any restore, and a copy would never be used.
- **Rules' runs.** They last four windows, and name revisions of the lost etcd. A run from a snapshot would also be older than the true last one, so a rule would read some spans twice.
- **Real traces.** They are only for investigators, and a bucket's readers are other people. They have up to 1.2 million keys, which each snapshot would hold. This is a real loss in a rebuild: up to two days of samples, less what the rings still have.

Digests are read before the ledger. The other way round, a snapshot could know a request whose window it lacks, and the resend would be dropped.

### An empty center waits for its bucket

It could start afresh if a region's first delivery began a chain. But that is also what it sees when the regions were rebuilt with it, and it would then pass over 13 months that it cannot merge later.
So it waits, and now says so: it is not ready, `status` has the reason, and `cluster up` ends with it.

### Small reads

Callers used to say when they would read much of a file, and exports did not ([D143](bugs/D143-small-reads-from-the-bucket.md)). Now the third small read within a chunk fetches it, and so does the first after the chunk before it.
Fetching at the first or second read would cost a year's query of one service 2 MiB for each of hundreds of files.

| Export | From the bucket | Without the cache, or from the disks |
|---|---|---|
| 74,000 spans in twelve models, simulated | 72 requests | 6,094 requests without the cache |
| 961,000 spans in fourteen models, after a rebuild from SeaweedFS on loopback | 13.7 s | 13.0 s from the disks |

The second row is one run on a busy 32-vCPU AMD EPYC VM. That center was ready 6 s after it started on an empty disk, and `check` passed.
The slow bucket of the table above now gets 1,300 reads, and its joins and compaction take 2 s and 4 s. The cache has a sixteenth of a node's memory. The keys of twelve full regions will not fit, and an export among those was not measured.

## Not tried

A real cloud's bucket or identity service, or five nodes with full-size files. The protocol ran against a bucket in memory that fails, the client against SeaweedFS, and the sources of keys against stand-ins on loopback.
