# L21: `drain` asks for fewer copies while other nodes are down

**Status:** fixed. It is what the fix of L20 left.

**Found by** an independent test of that fix, run by a model.

**How it showed.** With two replacements stopped, `drain` said at once that a node may go, which left one running holder. Both `drain` and `forget` also let a node go whose files' only other copies were damaged.

**Cause.** `dependents` asked for no more copies than there were live members, and took etcd's list of holders for proof.

**Fix.** Members that are down count among those that stay, until they are forgotten. If a stored file would be left with one holder, that node reads all of its copy first. Two listed copies are still believed, as they are everywhere else.

**Cost.** A drain waits for a node that is down, if only one other runs. Shrinking to one node reads all its files, for up to 20 s at each command; a file that was read stands for an hour.

**Tests.** `TestADrainAsksForAsManyCopiesWhileANodeIsDown` and `TestADamagedCopyLetsNoOtherHolderGo` in `internal/node`.
