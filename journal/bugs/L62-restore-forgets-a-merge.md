# L62: a restored center loses old windows whose merged sums it has

**Status:** fixed. It came with the fix of [A12](A12-history-cap-silent.md), and no release had it.

**Found by** an independent test of that fix, run by a model, with the bound on records lowered.

**How it showed.** Etcd's data was from before a merge, and some files from after it, as in a backup of a running center, or when only the voters are restored. Windows showed as lost, though the merged file had them all. In a simulation, 119 of an operation's 278 spans were left. With real nodes and none of the old files, the counts came back, but 29 windows had false marks.

**Cause.** A merged file that turned up counted only if every one of its windows was lost, and then with marks. A file that had been merged a second time was even deleted, as older merged records had its windows.

**Fix.** If the ledger has exactly the records that the file was made of, and one of them is lost, the file takes their place again, with its own marks. The keeper looks for such files before it merges what follows a lost window, since that merge could cut across them.

**Cost.** The file of a second merge that was never committed stays until a later merge replaces its records. Each merge that follows a lost window asks all nodes for their nameless files.

**What went wrong first.** Without that look, the keeper merged the surviving windows in other runs before the file was noticed, and 275 of the 278 spans came back.

**Tests.** `TestAMergeThatEtcdForgotIsFoundInItsFile` in `internal/center/ledger`.
