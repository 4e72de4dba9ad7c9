# B19: another installation's segments are counted

**Status:** fixed.

**Found by** `TestOneDamagedNode`, seed 1007, run by a model.

**How it showed.** One edge of three started with another installation's `segments` directory. The center then counted that installation's spans, with no mark.
[B20](B20-foreign-store-applied.md), [B21](B21-foreign-store-replaces-windows.md) and [B22](B22-foreign-spool-shipped.md) were the same for `store`.

**Cause.** A file that has no record in etcd is registered again, as etcd may have lost the record. Nothing said whose file it was.

**Fix.** `init` and `cluster up` write a random `installation` id into every `node.yaml`. Each of `coord`, `store`, `segments` and `ring` has a stamp, a file whose name holds that id and the group.
A node ends before it joins if a folder has another stamp (`node/installation.go`). This is what Kafka does with `meta.properties`.

| Option | Outcome |
|---|---|
| Name the authority in every label and segment id (the first fix) | Deleted. An authority can change, so the store had to guess from how many nodes held such files. A lone node, or two nodes with foreign files, were fooled |
| Name the installation's id in every file | Not built. It would catch single files too, but not the ring, and the store would still delete the other installation's unlabelled files as garbage |
| A stamp with the id as its content | Not built. `cp -r` of a foreign folder over a node's own would replace it, and a flipped bit would stop the node |
| A stamp with the id in its name | Chosen. A folder that was copied over another has two stamps, and only deletion can harm one |

**Configurations of earlier releases** have no id. Taking it from the state's `Group` was proposed, but that number is new whenever the voters start empty, which is just when the files are needed.
Such a node takes the key id of its authority at its first start, which all nodes agree on without asking each other. It then keeps the id of its `coord` folder, so the authority can still change.

**A folder with files and no stamp** is stamped if the whole directory is of an earlier release. Otherwise it is either foreign or has lost its stamp. Refusing it would let one deleted file stop a node until an operator comes,
so it is set aside, and the node catches up as after the loss of a disk. A group with one voter may have no other copy, so there the node ends and says which file to create.

**What we got wrong.** We first rejected a file in `segments/` because it is copied with its folder. That is exactly what gives the folder away.

**Cost.** One listing of each folder at a start. After a second `init` in an empty directory, backups need `installation` to be set to the old id, which the refusal says.
Single files that are copied in by hand are not caught. Nor is a foreign folder that is already there at the upgrade. Two sites from one `init` are one installation.

**Tests.** `TestAnotherInstallationsFoldersAreRefused` in `test`, and `TestWhichFoldersANodeUses` in `internal/node`. They replace three tests of the store, the ledger and the simulation, whose nodes start below this check.
