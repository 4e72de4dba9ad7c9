# Z10: real traces are given up without need

**Status:** fixed. It was also reported as S16.

**Found by** a model's reading of the code and the documents.

**How it shows.** They last 10 hours with 12 regions, and not `retain_models`. Restarting all edges, as an upgrade does, loses the undelivered sample.

**Cause.** The archive held 32,768 entries whatever its disk, and a region adds four a minute. The sample waited only in the memory of two nodes.

**Fix.** The archive holds an entry for each 2 KiB of its room, up to 1,200,000, which last as long as the most models that the ledger holds. Its view is now changed in place of being sorted anew. An edge logs what the center does not have yet to a file, saves all of it when it stops, and takes it over when it starts.

**Cost.** By arithmetic, 48 hours of 12 regions are 138,240 entries, in etcd and in each node's memory, and a look-up goes through them all. That was not timed. Each edge writes its sample to its disk about twice. The first log did not outlast a power cut or a full disk, which is [L61](L61-power-cut-loses-the-sample.md). A trace from just before a restart still has its note, as another node may not have saved its part.

**Considered.** Merging the files would save etcd's keys, but not the memory of their directories, which is the larger part.

**Tests.** With the real programs, 1 of 50 waiting traces reached the center after three edges of c298602d restarted, and now all 50 do. `TestRealTracesLastAsLongAsModels` in `internal/center/archive`, and `TestTheSampleOutlivesARestartOfAllNodes` and `TestTheSampleOutlivesACrashOfAllNodes` in `internal/span/exact`.
