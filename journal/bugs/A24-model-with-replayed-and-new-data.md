# A24: a model with both replayed and new data hid its late spans

**Status:** fixed.

**Found by** the fix of [A10](A10-late-spans-after-restore.md), which called it a limit. A model that wrote none of that fix judged that it can be fixed.

**How it showed.** A region lost its etcd data at the moment of its upgrade, and 0 of 30 late spans then counted. Their windows were marked.

**Cause.** The center decides for a whole model whether its data may have been counted before. One replayed segment kept all of it out of the windows that had data.

**Fix.** Before it commits a window with recovered segments whose fingerprints it could not take over, the leader names their writers in the region's state, and the shards read the window again.
They set the late spans and profiles of all other writers aside, as they do with records whose fingerprints are away. The first window that replays nothing counts those.

| Option | Result |
|---|---|
| Refuse data until the replayed model is committed | Not built. It costs up to 80 s of refusals, and senders that do not retry lose spans |
| Skip all other segments for that window, and cut them again | Not built. It delays every fresh span by a window, though only late ones are at risk |
| Set only new late records aside | Chosen. Those show one window later, and nothing is refused |

**A wrong guess.** Setting them aside was not enough: all 30 stayed hidden. A file of such records named no writers, so the center judged the model that counted it by time, and its data had arrived before the replaying model was applied.
The file's record now lists its writers.

**Cost.** The shards read such a window twice. Any other window pays one comparison for each trace.

**Tests.** `TestLateSpansCountBesideSegmentsThatAreReplayedUnchecked` in `test/sim` counted 1 of 31 spans before, wherever in a minute the loss fell.
