# A10: late spans never showed after a restore

**Status:** fixed.

**Found by** a model's reading of this journal ([ledger](../ledger.md)).

**How it showed.** A span that ended before the break in a region's chain, and was sent after it, was acknowledged and shipped, but was in no answer.

**Cause.** No model could add to a window across a break, for fear of duplicates. A restored center also feared that the region had been restored, unless its leader was still the same.

**A first fix, in 732badbd.** Each spool entry names the last 16 runs that sealed windows, so a center that was restored alone hides nothing.
After a real restart, a model still added to a window for which no earlier one had data. The rest was called impossible, because "a late span and a resend look the same to both ends".

**That was the wrong guess.** Two things can put a span into models on both sides of a break. One is a sender's resend, which needs a first copy that was delivered although its sender never got an answer. That is rare, while a Collector's whole queue is late.
The other is the region itself, when it reads old segments again. That is common, but the region knows which segments it reads, and threw that fact away.

**Fix.** Each entry names the writers of its raw data, and the center keeps a model apart only if it shares a writer with one that its region has forgotten.
[Replayed data](../replayed-data.md) has the design and the options. All other late spans count, and their windows say that some may be counted twice.

That alone left one case. A region that loses only its etcd data replays segments that hold late spans, counted and uncounted ones alike. Its fingerprint files were still on the disks, but had no label.
They have one now, and the leader takes them over before it counts a recovered segment. That loss is then exact, for resends too.

**Cost.** About 120 bytes in each spool entry with three writers, and one more stored file of about 530 bytes for each commit. [Replayed data](../replayed-data.md#cost) has the figures.

**What it left** was a model with both replayed and new data: [A24](A24-model-with-replayed-and-new-data.md), which is fixed.
Stored history keeps its answers, since its models name no writers.

**Tests.** `writers_test.go` and `restart_test.go` in `internal/center/ledger`, and in `test/sim`, `TestALateSpanCountsBesideOneThatARebuiltRegionForgot` and `takeover_test.go`.
`TestRegionThatLosesAllItsEtcdDataCountsItsSegments` in `test` had been loosened to judge only the second epoch. It again wants every span, and none twice.
