# F29: a late span that was counted flat marked the calls of unrelated services

**Status:** fixed. No release had it.

**Found by** a model's review of [loosened tests](K1-loosened-tests.md) (T57).

**How it showed.** A coarsened service had a late span whose parent was in the same service, and its sender set no span flags. The calls of every service in that window were then marked incomplete. Counts were right.

**Cause.** A fragment that was counted flat lost the key of its parent, so any service might have called it. A shard had once remembered such parents, until [one index](../one-index.md) took that memory's place.

**Fix.** The model keeps the parent's key of such an *unplaced* fragment, with its service and window, and the center looks it up like any other.
The joins count these fragments by their parents' services, and withdraw the count under "not known" when a parent is found. So a parent in the same service marks nobody else, and one in another service marks only that one,
where 732badbd marked all. Every service is still marked while a parent is not found.

**Cost.** About 15 bytes of a coarsened model for each such fragment, and an answer on the link. So a model keeps at most 16,384, and none if it would pass its limit. Past that, every service is marked, as before.

**Considered.** The owner of a slot could look the parent up in the region's earlier reserves, which costs the link nothing. But that puts reads from other nodes into a commit that is already short of time, and misses parents that come later. We did not build it.

**Wrong at first.** We added the list to the form in which a slot reports its links. The center stores answers in that form too, and a test on the files of 732badbd failed.

**Tests.** `TestALateSpanInItsFlatParentsServiceMarksNoOtherCaller` is again as it was. `TestAFlatLateSpanMarksOnlyTheServiceThatCalledIt` and `TestFlatLateSpansPastTheLimitMarkEveryCaller` are new. All are in `internal/center`.
