# L2: a mended folder is set aside at the next start

**Status:** fixed.

**Found by** an independent test of a region's faults, run by a model.

**How it showed.** After a plain restart, a center had 7,400 of 29,680 spans.

**Cause.** Three places made a deleted folder again, and none gave it a stamp. At the next start, the missing stamp passed for proof that the folder was another installation's. The fix of [B19](B19-foreign-segments-counted.md) brought this.

**Fix.** The node's file system creates a file in a data folder only beside the stamp. A folder that has none at a start, as release c298602d may have left it, is the node's own if etcd lists any of its files, whose names are random.
Only a folder of which the group lists nothing is still set aside.

**Considered.** Stamping a folder when it is made would miss `rm store/*`, and an `rm -r` that fails because the node has just written a new file.

**Cost.** One more `open` for each new file.

**Tests.** `TestFoldersThatWereDeletedAndMadeAgainStayInUse` and `TestWhichFoldersANodeUses` in `internal/node`, and `region/mended_folder_set_aside` in `test/cases`.
