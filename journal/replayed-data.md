# Telling replayed data from late data

## The problem

A region that is restored, or that loses its etcd data, reads segments again whose spans the center may have counted. A model has no ids, so the center cannot take duplicates out of it.
It can only count all of a model's spans for a window, or none. Up to 732badbd it counted none across a break, and no second model of a window. That hid acknowledged spans ([A10](bugs/A10-late-spans-after-restore.md), [A7](bugs/A7-intact-segments-unread.md)).

## Options

| Option | Result |
|---|---|
| Count everything | A review tried it. Late spans show, but replayed segments count twice: 224 spans for 112 in `TestARegionThatLosesItsEtcdCountsEachSpanOnce` |
| The region flags a model as replayed, and pushes back until that model is sealed | Not built. It costs up to 80 s of refusals. And a region often cannot know: after a snapshot of its devices, or when former voters start alone, it sees an ordinary restart |
| Compare the times at which two models' data arrived | Not built. Two histories that ran side by side overlap in time and share no data |
| Name the writers of each model, and let the center compare | Chosen |

A writer is one run of one edge process. No run outlives a restore, so what a region acknowledges afterwards has new writers. The center keeps the last model that had each writer's data.
A model replays data if it shares a writer with one that its region has forgotten, which the entry's list of sealers tells. The same test decides whether a second model counts.

## What needed care

- **Shards name a writer only for spans that were new.** The leader could have taken the writers from the cuts. But an idle edge writes probes, and the cut that ends an outage is read for two models. So every first model after a restore would have passed for a replay.
- **Push-back turned out not to be needed.** What a dead writer had acknowledged since the last cut goes into the window that was open then, and new data into a later one. So after a restore the two are in different models anyway.
- **Early spans.** The last model before a break has a few spans of the window after it. They show until a replaying model adds to that window, and then give way, since that model has most of the window. A roll-up that has them is made again.
- **An attempt at a commit that failed** can leave a second model that the same run sealed. A region counts as remembering only the models of earlier windows, so that one is not counted.
- **Unknown writers.** Earlier releases name none, nor do records that were set aside, and the list holds 256. Such models are compared by time instead: data that arrived after the center applied a model cannot be in it.

## Finding the fingerprints again

After a loss of etcd's data the fingerprint files are still on the disks. With them the region replays nothing, and the center need hide nothing.

| Option | Result |
|---|---|
| Label each fingerprint file with its record, as proposed | Not built. A shard stores its file before the model exists. If the commit never came, the file would make the replay drop spans that are in no model |
| List the files in the model's label | Not built. The model is deleted once the center confirms it, and its fingerprints are needed for 15 minutes more |
| Store a receipt after the model, and before the commit | Chosen. If there is a receipt, the model is at the center or on the disks |

The takeover runs before any commit whose cuts have a recovered segment, and not only at a new chain's start. So a node that returns late, or former voters that join, need no code of their own.
The records are filed under new times, since both histories may have one for the same window. The region claims to remember the old models only if the fingerprints reach back to its oldest recovered segment.

Two things went wrong on the way. The first receipt listed all young receipts, so their bytes grew with the square of the windows in a horizon, and the disk's budget did not count them.
`TestOldFingerprintsGiveWayToNewData`, with disks of 1 MiB, then refused data after 700 s. As a linked list of 1,543 bytes each it refused after 890 s, and compressed to 532 it passes.
And a model of up to 512 bytes used to live only in etcd, so a receipt could have vouched for a model that was gone. Only empty models do that now.

## Cost

An entry grows by about 120 bytes with three writers, and the center stores it in two labels. At first every entry also said when its sealer had started, and that was enough to make a simulated center of 1 MiB expire windows.
Each commit with data stores one more file, of 532 bytes with three shards, after the model and so not side by side with it.

## What replaced it

The center now [compares the bytes that two models counted](counted-bytes.md). It goes by writers only where one of them has no such record.
