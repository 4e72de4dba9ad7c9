# Trees cross the link while their window is still being merged

The design and the figures down to [the port](#the-port) are those of the unreleased commit b28d206d, in which owners also stored their slots.

## The problem

A window's oldest span is 80 s old at the seal, and the target is 100 s. On four 2-core edges the commit takes 8 to 10 s, and a model of 36 MB takes 15 s of the link. One after the other, they cannot meet it, however quick the center is.
The link was idle for the whole commit.

## What was built

Owners stage each slot's trees as soon as it is merged, and most plans leave trees as they are. The owner now tells the shipper, which uploads them at once if no committed window waits.
An upload's chunks are numbered by their part's hash, so the delivery finds them already there. The center does nothing with a part that no delivery names, so nothing about a commit depends on this.

| Option | Why, or why not |
|---|---|
| Send every part early | Attributes and profiles wait for the plan, which needs every slot. They are ready 0.4 s before the commit |
| Plan from the last window's costs, in one round | It would save 0.3 s, and a model would depend on the one before it |
| Have the center decode early too | It is idle during the commit, and its CPU is now the limit. But trees cannot be decoded without the call paths, which are coded for the whole model at the end. Not built |
| Two turns for the merge on two cores | By arithmetic a commit would take 5.5 s in place of 8. [It costs acknowledgements](no-burst.md) on machines that are paused when they are full, and one machine cannot show that. Not built |

## Measured

Four edges, each pinned to two cores of a shared 32-vCPU AMD EPYC VM, took the reference workload at 500,000 spans/s over a link of 20 Mbit/s. The center and the load shared four more cores. Each row is one window of one run.

| Build | Model on the link | Commit | From the commit to applied | Data age |
|---|---|---|---|---|
| Stored slots | 51.1 MB | 9.3 s | 26.2 s | 115.5 s |
| And early trees, with the center told sooner | 47.5 MB | 9.9 s | 15.3 s | 105.2 s |
| And shared values stored once | 36.0 MB | 8.0 s | 11.6 s | 99.6 s |

The smaller model accounts for 1.6 s of the first step, so this change gained about 9 s, which is the length of the commit.
In the last two runs the load had stopped 10 and 15 s before the seal, at the test's limit on disk, so they flatter the commit.

These are of 7ae4fe21, with the load going on past the seal. The first column of the kill is an earlier build, with stored slots and no early trees.

| | Steady | The leader killed 5 s before the seal, earlier | The same, now |
|---|---|---|---|
| Model on the link | 37.1 MB | 55.6 MB | 41.5 MB |
| Replay | | 17.6 s | 12.0 s |
| Commit, with any replay | **9.2 s**, against a target of 8 | 30.9 s | 25.1 s |
| Data age | 99.1 s | **139.5 s** | 119.3 s |
| Services flagged | None | 149 | None |
| `check`, without regenerated traces | Not run | Passes | Passes |
| The load stopped, after the seal | 9 s | 22 s | 15 s |

In the steady run the leader, which was the shipper too, took 6% more CPU and 2% more memory than the others' mean. Neither target for data age has a second to spare.
A region's first window was 103 to 106 s old in these runs, though it had a fifth of the spans: all its names had to cross, and the center shared its cores with the load. After the kill, the new shipper sent all names again too, which is 4 MB more.

## What limits it now

The center starts about 2 s after the commit, once the head and the names have crossed. It then needs about 32 CPU-seconds, which is 8.5 s on four cores, and 0.8 s to store the result. The link is done sooner.
When the load generator shared those four cores, the same build's data was 126 s old.

## What it costs

Trees that a second attempt or a coarsening plan replaces have crossed in vain, while samples of real traces waited. A window may send a quarter of the link's bytes early at most.
A window whose intake did not yet drop every key in `drop_keys` sends nothing early, since its trees can hold values.

## A wrong guess

Chunks were first numbered by the part's hash alone. A test then sent a part early that also had names, which a delivery leaves out. The center had other bytes under the same numbers, the hash failed, and the model crossed again, whole.
The number now depends on the size without names too.

## The port

Storing the slots changes what a commit is, and sending trees early does not. So we separated the two.

| Way to get the trees to the shipper | Why, or why not |
|---|---|
| The shipper reads them from the store, as in b28d206d | It needs stored slots, and a deadline on each read |
| The offer carries them to the leader, who passes them on | They would cross the region twice, and a second attempt would need them again |
| **The merge worker sends the bytes to the shipper** | It does not depend on how the model is stored. The shipper holds them only until they are sent, and reads the whole model later anyway |

- **Chunks are numbered by the hash of the very bytes that cross.** That removes the wrong guess above, and the model's own hash needs no change.
- **One goroutine sends both early parts and committed windows.** It lets the early chunks land, and then asks the center which chunks it has. So the shipper keeps no list of what it has sent, which could be wrong once the center has dropped an upload.
- **Nothing is sent until a window's parts pass a second of the link.** A smaller model goes in one message, so its parts would cross twice.
- **Dropped keys are those of the whole region,** as for a delivery, and are checked before each chunk. b28d206d checked only the shipper's own list.
- The shipper still reads a whole model before it delivers it. The release's rules for a lost model, for coverage and for dropped keys so apply unchanged.

### Measured

In the simulator, a model takes 6.3 s of its link, and its commit is held up for longer than that. Without early trees it was applied 6.3 s after the commit. `TestTreesCrossTheLinkBeforeTheirCommit` now requires half of that at most.

**We could not measure the gain on real processes.** Three runs at 200,000 spans/s shared 32 vCPUs with other work, at a load average of 60 and more. The center then took 12 to 38 s to sum a model, with early trees or without, and that hid the 9 s of the link.
The worst data age was 113.5 and 119.3 s with early trees. In the run without them, the edges themselves fell 43 s behind. The first two runs passed `check`, and their models took 24 MB of the link.

### What went wrong

`part, waiting = waiting[0], slices.Delete(waiting, 0, 1)` deletes first and then reads. So the first part of each window was never sent. The link's tests hand over twenty parts, and passed. The simulator's test has one part, and failed. The first run above had this defect.
