# L1111: successive dumps of one flight recording count their common chunks again

**Status:** fixed.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Double count, with no mark. The manual calls only whole profiles duplicates, so this is within its letter. It does not warn of it.

**Input.** Three dumps, as `jcmd PID JFR.dump` makes them of a JVM that records all the time. Each has the earlier chunks byte for byte, and one new one.

**Expected.** 12 s of CPU time, or a refusal of the later dumps.

**Got.** 24 s. Two real dumps of OpenJDK 17, with 144 and 317 samples, counted as 461.

**Cause.** `JFR` in `edge/intake/topprof/jfr.go` merges all chunks into one profile, and `gathered.add` takes its identity from the whole file. Each chunk states its own start and length.

**The kind.** A format's unit of data is smaller than its file, and files overlap.

**Fix.** Each chunk is stored as a profile of its own, and is known by its bytes and the sender's labels. [The design](../profile-identity.md) has the options and the costs.

**Tests.** `TestAChunkCountsOnceInRecordingsThatOverlap` in `internal/edge/shard` fails on 0ab53f81. The script is `public/jfr_dumps_count_twice`.
