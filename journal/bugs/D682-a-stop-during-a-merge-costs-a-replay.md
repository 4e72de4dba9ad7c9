# D682: an edge that was stopped during a long merge cost a replay and a second merge

**Status:** fixed.

**Found by** a run of 83 edges on separate machines at c4dd60a3, which were restarted in turn with SIGTERM.

**How it showed.** Each edge waited 22 s before it stopped, and held a sealed window all that time. Yet eight shards of that window were replayed, and its merge began 90 s after the first edge had stopped.

**Cause.** Shards stored checkpoints only once two deaths had held up the commit. An edge that knew it was about to stop only waited 10 s for the commit, and a merge at full load takes longer.

**Fix.** An edge that is told to stop stores its own checkpoint, once a sealed window has waited 3 s for its commit. Such a checkpoint does not make all other shards store the next window.

**Cost.** Three copies of that edge's chunks and fingerprints, which are wasted if the commit comes first.

**Tests.** `TestEdgesThatAreToldToStopLeaveNothingSealedToReplay` in `test/sim`.
