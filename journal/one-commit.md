# Finding a commit again without etcd

A commit is a transaction in etcd that names some files. When etcd loses data or goes back in time, only the files are left. Three routines in the region used to adopt them, each on its own event,
and a model that fitted none was never counted, or was counted without its fingerprints ([L5](bugs/L5-crash-between-model-and-receipt.md), [L9](bugs/L9-full-spool-turns-up-late.md)). This builds on [telling replayed data from late data](replayed-data.md).

## One write is the commit

The model's label has the receipt. A copy of the receipt is stored afterwards, because the model is deleted once the center has it. One routine takes over models, fingerprints, digests and records that were set aside, and first stores any receipt that is missing.

| Option | Result |
|---|---|
| Ship no model that lacks a receipt | Not built. The receipt may have gone with a disk, and the model is then the only copy of its spans |
| Store the receipt first | Not built. It would no longer show that the model was made |

## Which nameless files are forgotten commits

The search now runs all the time, so it also meets what an ordinary crash leaves: the files of an attempt that failed. To take those over would be wrong. Their fingerprints can outlive their model, and would then hide spans that no model has.

| Evidence | Result |
|---|---|
| The spool's list of sealers lacks the commit | It lacks a failed attempt as well. It now decides only for the files of earlier releases, and only beside another sign of a break |
| The region has no record of fingerprints with the same seal | Not built. A commit that had to skip all its data has no record either |
| The cut that sealed the window is not of this history | Chosen |

No leader's term spans a restore. So each cut names its term, and the state keeps the last cut of each of the last 64 terms. A failed attempt has a seal that the region made, and a forgotten commit has one that it did not.

## Which models can share data

Each frame of a segment has the time at which its writer took it, and that is the same whenever it is read. So an entry has the first and the last such time for each writer, and the center compares those.
Offsets would do as well, but a shard knows them only by range, and a recovered segment is one range. The times of cuts would not, since each history has its own.
