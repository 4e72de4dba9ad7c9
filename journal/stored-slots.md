# Owners store their slots, and the commit names a manifest

**This is ported, and not in the product, but for [the keys](keys-at-their-owners.md), which are most of the bytes.** The code is [a patch](stored-slots.patch) against c48b7c2d. Its gain has not been measured, and it [gives up some resilience](#what-it-gives-up), so it waits for a benchmark at the full rate.
It passed 32 seeds of the simulation, and a model that had not written it found no fault on real processes. Its change to the simulation's custodian has had no second reader. With etcd's data and every copy of one part lost, that test saw all spans counted, in a window that showed as lost with an untrue reason, and did not trace it.

The design and the figures down to [the port](#the-port) are those of the unreleased commit b28d206d.

## The problem

One node did everything that came after the merge. The leader gathered every slot's body, assembled the model, stored it with its keys, and checked it. The shipper, often the same node, read it whole, and kept it as the base of the next one.
A stress test found that in every collapse the leader was the worst node while the others idled ([S1](bugs/S1-leader-stalls-after-a-flood.md)). Moving the bodies to the leader's disk ended the stall,
but its share of a commit still grew with the whole region's traffic, however small its machine.

## What was built

| Step | Before | Now |
|---|---|---|
| Trees and keys | Held by the owner until the plan, then sent to the leader, who stored them on three nodes | Staged by the owner as soon as the slot is merged, while it merges the next |
| Attributes and profiles | Sent to the leader | Staged by the owner |
| The leader | Assembled the file | Makes the head from the owners' reports, and a manifest of the parts |
| A whole check | The leader alone | Up to eight nodes, a part at a time |
| The shipper | Held the model, its copy without names, and the last model | Holds two parts, and the names of two models |
| A new shipper | Began the upload again | Sends what the center lacks, since chunks are numbered by their part's hash |

The file's format did not change. It was already a head followed by each slot's trees and each range's services, so the parts are stretches of the same bytes, and the center opens one file as before.
The model's bytes do not depend on who merged it, and an entry of an earlier release is a manifest of one part.

## Options

| Option | Why, or why not |
|---|---|
| Slots that decode alone, each with its own call paths and row numbers | The leader would have nothing left to do. But the coder of paths learns the call graph once for the whole model, and would learn it 64 times. A region of over 64 nodes has more slots, so its model would grow with them. Making the head takes the leader 0.3 s a minute at 500,000 spans/s, so we did not build this |
| One file for each owner | A few files a window in place of about 190. But nothing could be written until the owner had finished, and its death would undo all its slots. Not built |
| A file for every part, however small | A region with a few spans would sync and name up to 190 files a window. Parts under 32 KiB go to the leader, so a small model is one file as before |
| Storing trees only after the plan | No bytes are ever written in vain, but all keys of a node's slots wait in its memory, and all writes come at the end. Most plans change no tree. When one does, the owner deletes what it had staged first |
| The same three holders for all of a window's files | Losing three nodes at once would cost fewer windows. But those three would take all of the writes. By arithmetic, three of 80 nodes now take 0.16% of the spooled models with them, where they took 0.001%. The promise is for one node |

## What the model of the protocol found

`test/models/slots.pml` was written first. Our first draft had owners delete every file as soon as no commit could name it, so that deaths in a merge would not fill the disks.
But the leader stores a *receipt* before it commits, which tells a region that has lost its etcd data that the window's spans are in a model on the disks. If the transaction then fails and the owners delete their files,
that receipt vouches for a model that is gone, and the spans would be dropped as duplicates. We saw that while writing the model's properties, and it has the counterexample.
So a reported part of a model is left to its ticket, and a receipt takes the oldest ticket of its parts. Keys, which are most of the bytes, are still deleted at once.

## What went wrong on the way

- **Files were first tied to the revision of the region's state.** That is what the commit is conditional on. But a checkpoint that stands in for a dead node changes the revision and not the model, so each such death would have thrown away every merged slot. They are now tied to their tenures.
- **A part that turned out to be lost held the link for a minute.** The center was still waiting for the chunks of the first delivery, and the second waited for its turn. The first now gives way after 3 s.
- **A center that lacked the base cost the whole upload again,** which put an old test 1 s over its limit. The parts are the same for any base, so now only the names cross again.
- **The center was told of a model late.** The shipper waited until what was left would cross in 30 s, at its rate over the last 10 s. That rate is near zero when a model starts, so by arithmetic the center began on one of 56 MB after 8 s. It now goes by the upload's own rate.

## Measured

Four edges, each pinned to two cores of a shared 32-vCPU AMD EPYC VM with 4 GiB, took the reference workload at 500,000 spans/s over a link of 20 Mbit/s. The center and the load shared four more cores, and all shared one busy disk.
Each column is one window of one run.

| | Before | With stored slots |
|---|---|---|
| From the seal to the commit | 13.5 s | 9.3 s; 9.7 in the run's first window |
| Of that, after the model was made | 2.4 s | 0.1 s |
| The leader's CPU, against the others' mean | 8% more | 4% more |
| Its peak memory, likewise | 13% more | 3% more |

The leader was the shipper too in both. "Before" is a region's first window, whose owners have fetched no chunks ahead, and the build after it had other changes. So only the second row is surely this change's gain.
Without a flood the leader's share was within a fifth already. Its own work is now 0.3 s a minute for the head, and the shipper's 0.5 s for the names.

With disks of 8 GiB every model is decoded before its commit. That added 4.0 s on the four nodes together. We did not time the old code there; [D15](bugs/D15-kills-in-turn.md) saw up to 18 s.

A slow disk was the first thing that many files made worse. With syncs of a second, in virtual time, a merge of 86 files took 10.1 s, as an owner wrote eight at a time and got the plan for two slots at a time.
It now writes as many as fit a fixed amount of memory, and gets the plan for sixteen. The same merge takes 1.2 s.

Of the 155 CPU-seconds that the four edges took in that minute, the merge was about 27. Fetching chunks took 1.0, and hashing the parts 0.02. The profile of the merge's trees is flat: no function has over 4% of it.

## What it costs

A window at full load has about 190 files where it had 2, each with a sync of the file and of its directory on three nodes. Each has a record in etcd and a line in a manifest, about 300 bytes together, for as long as it is spooled.

## What still holds a whole model

- A model of under a second of the link is read whole, and goes in one message with its neighbours.
- So is one that was sealed before a key was added to `drop_keys`, since the shipper must encode it again without that key.
- The center puts the parts together, and stores one file.

## The port

Release 1672ed94 made a model and its receipt one commit, which a region finds again after a loss of etcd's data. [Recovering a model that is in many files](model-in-parts.md) has the rules that join the two designs. The rest differs from b28d206d as follows.

| In b28d206d | Now | Why |
|---|---|---|
| Each part has holders of its own | All files of a window's model go to the same three nodes, chosen by the window. Only keys are spread | The release ships a model whose holders were written off and return after all. With scattered parts, the other parts are deleted by then, and with six edges nearly every model would be lost. The three nodes write no more than they did for one file |
| The shipper streams two parts at a time | It reads the whole model, eight parts at a time | A lost part is then found before anything is sent, so the release's rule for making a model again applies as it is. It costs the memory that it did before |
| An owner hands its offered trees and keys to the store, and forgets them | It keeps them until the plan, and finds their files again by their hashes | A slot needs no state about its files, and none that can go stale. It holds what it held before |
| A slot's file counts 256 bytes against the spool | It counts only its bytes | The plan fits a model to the room that is left, and a surcharge after the plan would make the commit wait. A file has at least 32 KiB, but on a node with very little memory |
| Keys have no label | They have one, and are taken over if all of a span index's files are found | The release takes over span indexes |
| A receipt takes the oldest ticket of its parts | It has its own | A receipt without a model hides nothing now, since the region asks the center |
| Only a check has a deadline on its reads | So has the leader's reading of a model's names | The next window waits for that |

A worker that waits for the disks is not blamed for its silence, so a slow disk does not coarsen a slot.

**The gain was not measured again.** Before the port, at 200,000 spans/s on three edges of a busy 32-vCPU VM with their data in memory, a commit took 0.5 to 1.7 s after its model was made. That, and the sending of the bodies, is the most that this change can save there.

### What it gives up

- If all three copies of one part cannot be read for a while, and the model's segments are gone, the window is delivered as lost and the other parts are deleted. A model in one file was shipped once a copy could be read again.
- A node that fails or is slow is replaced for each file by itself, and repair places each file by itself. Such a model is exposed to more triples of nodes than one in a single file.
- A large span index is on all nodes, so any three that fail together may take its keys. The center marks the calls that it then cannot join.
