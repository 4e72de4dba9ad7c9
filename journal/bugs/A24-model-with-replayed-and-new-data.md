# A24: a model with both replayed and new data hides its late spans

**Status:** fixed. It was also reported as S2 and M12.

**Found by** the fix of [A10](A10-late-spans-after-restore.md), which called it a limit. A model that wrote none of that fix judged that it can be fixed.

**How it showed.** A region lost its etcd data at the moment of its upgrade, and 0 of 30 late spans then counted. Their windows were marked.

**Cause.** The center decides for a whole model whether its data may have been counted before. One replayed segment kept all of it out of the windows that had data.

**Fix.** Before it commits a window with recovered segments, the leader names their writers in the region's state, and the shards read the window again.
They set the late spans and profiles of all other writers aside, and the first window that replays nothing counts those. A file of such records lists its writers, and now outlives a loss of etcd's data.

| Option | Result |
|---|---|
| Refuse data until the replayed model is committed | Not built. It costs up to 80 s of refusals |
| Set late data aside only if the fingerprints were not found | Not built. A region whose files come from a backup finds fingerprints, and cannot know that later ones are missing |
| Set it aside whenever a window has a recovered segment | Chosen |

**Cost.** The shards read such a window twice, and those late spans show one window later.

**Tests.** `TestLateSpansCountBesideSegmentsThatAreReplayedUnchecked` and `TestRecordsThatWereSetAsideOutliveTheRegionsEtcd` in `test/sim`, and `restore/late_spans_beside_replayed` in `test/cases`.
