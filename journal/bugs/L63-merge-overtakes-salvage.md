# L63: a restored center's next merge may cost it a merged file

**Status:** fixed. It is what the fix of L62 left, and no release had it.

**Found by** an independent reading of that fix, by a model.

**How it showed.** A center's etcd data was restored from before a merge, and the merged files could not be read for ten minutes. In a simulation, 185 of an operation's 278 spans were left, and the other windows stayed lost.

**Cause.** There were three. The keeper merged across the ends of a file that it had not seen. A file was deleted if a merged record had *any* of its windows. And a node stopped looking at its nameless files once it could list none, though some were only unreadable.

**Fix.** Before it merges, the keeper asks all nodes for their nameless merged files, and ends its runs where those do. While a node is away or cannot read a label, it merges nothing within 1,440 windows of one that the center lost, and lets the records pass their bound by a sixteenth.
A merged file is deleted only once one record has all its windows. Nodes look at their nameless files for as long as they run.

**Cost.** One call to each node before a merge. With a node away, up to 2,880 records stay unmerged around each loss.

**Wrong guess.** The reading blamed an error of `salvageLate` that was ignored. No error came: an unreadable file was simply not listed.

**Tests.** `TestNoMergeCutsAcrossAFileThatCannotBeReadYet` in `internal/center/ledger`.
