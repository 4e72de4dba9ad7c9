# Recovering a model that is in many files

**This design is checked in Spin. [A simpler form](stored-slots.md) is built, but is not in the product.** The model is [model-in-parts.pml](model-in-parts.pml). It should replace `test/models/takeover.pml` when owners store their slots.

```sh
xargs -L 1 test/models/run < journal/model-in-parts.cases
```

## The problem

Today a model is one file, whose label has the commit's receipt. A disk that has the receipt and lacks the model [has deleted it](bugs/L36-receipt-without-its-model.md), so the center has it.
In b28d206d a model is about 190 files on different nodes, and a main file with their manifest. So a region that has lost etcd's data can find a manifest and lack a part.
That part may be away, or destroyed, or deleted because the center confirmed the model. The disks cannot tell which.

`slots.pml` of b28d206d has no loss of etcd's data, and `takeover.pml` has no parts. This model joins them.

## Options

The checks are that the span counts once, that it counts unless a file was destroyed after its segment had gone, and that it is marked otherwise. There are three faults. Each run took 1 to 2 s with compiling, on a shared 32-vCPU VM.

| What to do with a manifest that lacks a part | Result | States |
|---|---|---|
| Ignore it, and take over the receipt that is stored by itself, as b28d206d does (`SHELF`) | The fingerprints hide a span that no model has | 66 |
| Ignore it and its receipt (`PARTIAL`) | If the center has the model, the span counts twice | 14,989 |
| Spool it, and never make a salvaged model again, as 1672ed94 would (`REMAKE`) | The window is lost, though its segment is there | 61 |
| **Spool it with its receipt, hold its segments, and let the shipper find out** | All hold | 188,927 |
| The same, with four faults | All hold | 3,079,688, in 13 s |
| The same, with two faults | No endless run | 23,277 |

## The rules

Each `NAME` is a clause, followed by the counterexample from `-DWITHOUT=NAME` and the states that it took to find.

1. The manifest's label has the receipt. `LABEL` (11,284): the model is shipped, and its spans count again.
2. The receipt is stored by itself after the manifest, and only on its disks. `AFTER` (11,889), `BESIDE` (8,221): it hides spans that no model has.
3. Unless the center has the model, a disk deletes the receipt before the manifest. `ORDER` (16,659): etcd loses its data in between, with the same result.
4. Of several attempts, only the last is taken over. `WINNER` (72,823): both count.
5. A manifest is spooled with the parts that are found, whether or not those are all. `PARTIAL`, above.
6. A part without a name stays while a manifest that may be needed lists it. `KEEP` (64,088): it is collected, after the segment has gone.
7. A part that turns up later gets its name then. `LATE` (22,091): a model that is whole is given up.
8. The segments of a model that is taken over stay until the center has it, or the region has read all of it. `HOLD` (252): there is nothing to make it from.
9. Before a model is given up, the shipper asks whether the center has it, and waits for nodes that are away. `ASK` (55): the leftovers of a confirmed model count again. `WAIT` (839): a model is lost that would have returned.
10. A model with a lost part is made again, also if it was taken over. That deletes its fingerprints. `REMAKE`, above. `FORGET` (61): its spans pass for duplicates.
11. The center applies a model only when it has every part, and the region keeps them until then. `WHOLE` (35): half a window shows. `UNTIL` (674): the center restarts; stuck.

## What the port must do differently from b28d206d

| In b28d206d | In the port | Rule |
|---|---|---|
| `orphanedModels` leaves out a manifest that lacks a part, and `inherit` takes its receipt all the same | Keep today's `remains`, with one decision for a model and its receipt. `ReadOrphans` returns the manifest with the parts that were found | 1, 5 |
| `StageBeside` gives the receipt the oldest ticket of the parts, and any holders | Keep today's `StageBeside`, which uses the manifest's holders. Give the receipt the manifest's ticket as well, and have a holder delete it first | 2, 3 |
| Parts are looked for when a chain begins, or a cut has a recovered segment | `searchRemains` lists `slot/` too, and names any part that a spooled entry lists. A takeover of 190 names a window must be able to stop half way, which rule 7 allows | 7 |
| `tendOrphans` judges each part by its own label | Today's `remains.spent` would delete `slot/` files, as they lack the prefix `spool/`. It must keep those that a wanted or spooled manifest lists, and all of them while a node is away. Parts keep their labels, and go through `stage`, which adds the installation | 6 |
| A window with a lost part is delivered as lost | `Spool.Model` reports a loss if any part is lost, and `Remake` follows. A part that has no name yet is not lost while a node is away. `Item.Withdraw` deletes every part | 9, 10 |
| A model that is taken over holds no segments | The receipt carries its `position.Retained`, and the takeover adds that to the state. `deliver.go` drops its test of `Salvaged` | 8, 10 |
| An owner never deletes a part that it has reported | It may, once no commit can name the part. This frees the disks sooner after a death in a merge | See below |

Today `Remake` finds a model's record and fingerprints by its window. One that was taken over is filed elsewhere, so they must be found by its receipt.
With [counted bytes](counted-bytes.md) that is the path of any refused model, and rule 9's question is the one asked there. So build that first.

## Wrong guesses

- **We set out to make recovery find every part before it trusts a receipt.** That is `PARTIAL`. A confirmed model's files are deleted one by one, so an incomplete one is no sign of a loss.
- **We expected b28d206d's `REPORTED` and `OLDEST` to be needed.** They keep a receipt from outliving a part. Once a lost model is made again, it only must not outlive the manifest. The search passes without `REPORTED` (211,576 states), and the model has nothing like `OLDEST`.
- **We expected `OWN` of `takeover.pml` to be needed.** With rules 3 and 10 the search passes without it (157,868 states). Keep it, since a failed attempt would otherwise be spooled after each change of leader.

## Bugs that it showed

Both were found by reading, and then reproduced in the simulator. [Counted bytes](counted-bytes.md) ended them. `takeover.pml` cannot show them, as it has no withdrawal, and deletes a failed attempt's model only after the loss.

- [L210](bugs/L210-failed-attempts-receipt-outlives-its-model.md): nothing enforces rule 3, so a failed attempt's receipt can hide its spans.
- [L211](bugs/L211-failed-attempt-outlives-a-withdrawal.md): rule 4 here covers all attempts that have the span. `pickWinners` compares only those of one commit. If the winner is withdrawn and deleted, an earlier attempt that is still on the disks is taken over beside the model that replaced it.

## Not modelled

The clauses `SYNCED`, `CONTENT`, `REDO`, `NAMES`, `TICKET`, `SETTLED`, `LOOKUP` and `HASH` of `slots.pml` are assumed, so bring that model along with the code.
A manifest is never away, and is not destroyed once the center has its model; those cases, a second loss and restores are in [coverage.pml](../test/models/coverage.pml).
Files of fingerprints, keys and choices are left out. The takeover is one step.
