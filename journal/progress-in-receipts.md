# Recovering without fingerprints

## The problem

After a loss of etcd's data, a region read its segments from their starts, and fingerprints told which spans were counted already. A commit has a file of those for each shard, each on its own three nodes.
So the faults that take etcd's data are likely to take one of them too, and then late and early spans were lost ([L36](bugs/L36-receipt-without-its-model.md), [A7+](bugs/A7+-recovered-segments-unread.md)).

## The design

A receipt now has what etcd had: how much of each segment is committed, and the records of [what the commit took](bugs/L14-declare-lost-counts-twice.md) beyond that. The leader takes over the last receipt's, and the shards pass over what it names.

| Question | Chosen | The others |
|---|---|---|
| How is a segment told that was deleted, and came back with a crash? | Its writer has a listed segment with a higher number | By its time and epoch. After a restore, new data can have an old time, and would be dropped in silence |
| What keeps a late copy from being read twice, as no horizon does? | Such a segment leaves a spent record, as a lost one does | Raising its offset at each commit, which a withdrawn model would have to undo |
| What if receipts of two histories turn up? | The last counts only if it remembers the others' models. Otherwise the fingerprints decide, as before | Joining them. Each history may have read the other's segments |
| Where is it stored? | With the model | On every node, beside the segments. That would hide the spans of a model that was lost |

## What replaced it

Since [the center keeps each model's coverage](counted-bytes.md), receipts have no progress. Only those of release 1672ed94 are still read for it.
