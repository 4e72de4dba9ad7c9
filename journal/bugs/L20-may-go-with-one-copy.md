# L20: `drain` let a node go while its data had one other copy

**Status:** fixed.

**Found by** an independent test of the fix of [L4](L4-forget-after-unfinished-drain.md), run by a model.

**How it showed.** Two of a center's three nodes were replaced as the manual says. `drain` said at once that both might go, and the third then lost its disk. None of 51,600 confirmed spans counted.

**Cause.** The fix of L4 gave `drain` the test of `forget`: whether a file can still be read. One copy passes that test. So the operator was told to stop the nodes before anything had been copied.

**Fix.** `drain` counts a file until two live nodes that stay have it, or one if only one stays. `forget` still asks for one, since it must also take a node that has died.

**Cost.** A drain lasts until the copies are made. In the case, whose network is slowed on purpose, that is about 140 s.

**Tests.** `TestADrainedNodeMayGoOnlyOnceTheRestCanLoseADisk` in `internal/node`, and `restore/may_go_with_one_copy` in `test/cases`.
