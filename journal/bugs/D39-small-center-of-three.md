# D39: a small center node filled up when a large one died

It was also reported as V10 and M9.

**Status:** partly fixed. Once new windows fill the small node, nothing is confirmed until the large one returns, is replaced or is given up.

**Found by** an independent test of the core under faults, run by a model.

**How it showed.** Disks of 600, 600 and 300 MB, at the byte limit. Within 30 s of a large node's death the small one was full, and nothing was confirmed again. The region spooled.

Since [A22](A22-small-node-added-expires-history.md), a center of two large nodes and any number of small ones can do the same.

**Cause.** Repair filled the small disk with second copies of old files. And the expiry that should follow after an hour never came: `pool.capacity` did not go below the median node's part.

**Fix.** Past its share, a node gives repair only half of its room, and logs that copies wait (`leavesRoom` in `store/share.go`). After the hour, history expires to what the remaining disks hold twice.
That goes by their real space, which each node's offer now tells, so a small `disk_bytes` on a large disk expires nothing. A node that is forgotten and not yet replaced counts as away.

**A second fix.** A review of the documents found that this deleted confirmed history for a node that was merely away, and might return with all of it. Now the hour begins only when an operator drains or forgets the node.

**What is left, and why.** Two copies of all history do not fit on the two disks. To confirm more, the center must delete history, or one of a file's two live copies, and its only evidence is that a node is absent.
A restart would then cost history, and with a tiny third disk nearly all of it. So it pushes back until the operator decides. Keeping only what fits twice without the largest node would avoid that, but adding a small node would then expire history. Dropping copies that the absent node also had would last longer, but trusts a disk that may be gone, and still ends when the small disk is full of new windows.

**Why no center can go on confirming.** Take two rules as fixed. A confirmed window is on two nodes, since the region then frees its copies. And a node's mere absence expires nothing that would have been kept with it.
Let the center keep the newest H bytes, and let the small disk hold S, which is less. With a large node away, every newly confirmed window is on the small one. The newest H bytes may not expire, so after S bytes the next window has no second disk.
Nor may one of those copies go, as that leaves a confirmed window on one disk. So one rule must break, or H must never exceed S, which was tried below. To wait and then push back is what the system promises for a cut link.
The center could still *show* a window from one copy, while the region keeps it spooled. That takes a second kind of confirmation on the link, and was not built.

**Tried, and undone.** The limit was made what fits twice without the node with the most real space. The center then confirmed every window of the test. But it kept only the 12 models that fit the small disk, also with all nodes up.
So an upgrade, one smaller replacement, or another program on one disk for an hour would delete confirmed history, which is [A2](A2-one-center-expires-all.md) again. The wait loses nothing that was confirmed.

**Cost.** More old files have one live copy meanwhile, and the wait no longer ends by itself. An hour after `forget`, history shrinks to the small disk, however small that is.

**What went wrong first.** The first version went by each node's room, so one wrong `disk_bytes` and an hour's absence would have expired nearly everything.

**Tests.** `TestACenterGoesOnWithALargeNodeAndASmallOne` in `internal/center`. `TestASmallCenterNodeConfirmsThroughoutALargeOnesFirstHourAway` shows what is left.

**The argument, checked by another model.** It holds under its two rules, also for several small disks if S is their sum. It shows that the center must stop at some time, but not that it stops as late as it could: old files and repair take some of S.
That H may exceed S is a choice of how much history to keep.

**With a [bucket](../bucket.md)** the bug is gone, as old files leave the disks without expiring. `TestACenterWithABucketConfirmsWhileItsLargeNodesAreDead` has the same disks and deaths, and keeps every model.
