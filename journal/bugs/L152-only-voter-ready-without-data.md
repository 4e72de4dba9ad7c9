# L152: the replacement of a group's only voter was ready before it had the data

**Status:** fixed.

**Found by** an independent test of the core, run by a model.

**How it showed.** In a center of two, the voter's machine was replaced. For about 10 s it was ready with no short files, while it had 1 file and the other node had 32. A script then replaced the other machine, as the manual allows, and all 8 earlier windows were lost.

**Cause.** Readiness waited only for the files that had names when the node started. The only voter took etcd's data with it, so the other node's files had none yet.

**Fix.** The new voter cannot know that the other node exists until that joins, as in [M8](M8-first-voter-starts-alone.md). So it is the other node that is not ready, and the manual has the operator wait for every node.
A node that is no voter, in a group of one voter, and most of whose files have no name, waits until they have their names and a second copy (`store/handover.go`). It stops waiting after a minute without progress, as some never get a name.

**Cost.** That node can be unready for a minute longer than it needs: a region of two took 77 s in place of 8. So can one that was away until most of its files had been deleted. The voter serves meanwhile.

**What failed.** We first had the empty voter ask each member that joined for its orphans, twice a second. The tester's script still lost the windows: it goes on as soon as the second node is ready, which is always within that half second.
So `/readyz` asked too, and the script passed. An independent test of that, run by a model, lost all 2,910 spans when the other node joined over a minute later, or the voter had restarted once. To ask for ever would have let one stale disk make a whole group unready.
The holder needs no request and no memory of who has answered. Its minute at first ran on while the voter was away, and a third such test lost every span after a pause of 70 s. It now begins anew whenever the voter does not answer.

**Since then.** [L160](L160-drain-ignores-nameless-files.md) to L162 showed what this fix left, and [one rule](../when-a-node-may-go.md) has replaced it.

**Tests.** `TestTheOnlyHolderOfNamelessFilesIsNotReadyHoweverLongItWaits` and `TestMachinesReplacedInTurnKeepNamelessFiles` in `internal/node`. They took the place of `TestANodeIsFilledOnlyOnceItsNewVoterHasItsFiles`, which also required that the holder stop waiting after a minute.
