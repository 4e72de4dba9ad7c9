# W562: a loss of etcd's data costs the keys of windows that were already delivered

**Status:** fixed.

**Found by** a run of two regions of four edges, on real processes, in which etcd's data was lost twice.

**How it shows.** Counts were exact, but 266 of 5,138 cut calls were missing from the graph, in windows that were marked `keys-gone`. Release 1672ed94 lacked 115 of 3,373 in a shorter run.

**Cause.** `takeOverReserves` named a span index again only with a model that it took over. That of a delivered model was still on the disks, with its label, but nothing named it, so the region could not answer the center's later asks.

1672ed94 has the same code, so the two runs differ only by chance or by their length.

**Fix.** The leader names every whole span index of the region that its history does not remember, when it takes over the forgotten commits. The center releases those that it does not need.
Another region's asks can come before that, and an answer that keys are gone is final. So the edge that answers first looks on the disks for any span index that it lacks.
That alone would not do, since the edges delete those files once the region has taken over their fingerprints.

**Tests.** `TestLateCallsAreJoinedByTheKeysOfDeliveredModelsAfterALossOfEtcdsData` in `test/sim`, and `TestARoundFindsTheSpanIndexesThatEtcdHasForgotten` in `internal/link`. The first fails without the leader's part. The run on real processes was not repeated.
Our first version of it passed without any fix: its parents were the tops of pieces, whose keys can be in the model itself.
