# L310: records of consumed bytes piled up while data waited

**Status:** fixed. No release had it.

**Found by** an independent test of [coverage](../counted-bytes.md), run by a model.

**How it showed.** A region lost etcd's data while its link was cut, so its recovered segments waited for the center. Each window then added a record to etcd, and each model carried all those records with it.
After 119 simulated windows of a few spans, etcd had 490 KB of them, and an edge's stored files took 1.7 MB where they take 0.54 without the fault. Both grew faster than the time.
A busy window's record has up to 768 KiB, so a long cut would have filled the spool early. The same happened, more slowly, while records that could not be checked had no room to be set aside.

**Cause.** A range that waits is cut again in every window. A commit's record listed all that was cut, and is kept while any of that may be read again. Until coverage came, a limit of 32 records hid this.

**Fix.** A record lists only the ranges that the commit took something of, which is the Spin model's variant `NARROW`. And a shard that leaves a range in its segment says that it took from it only if it counted something there.
The same 119 windows now leave 3 records, and 0.58 MB of files.

**What was not done.** The limit did not come back. A record that is deleted early no longer tells the center that two models share no span, so the later one would be refused.

**Tests.** `TestRecordsDoNotPileUpWhileRecoveredSegmentsWaitForTheLink` and `TestRecordsDoNotPileUpWhileSpansWaitInTheirSegments` in `test/sim`. They had 24 and 12 records before.
