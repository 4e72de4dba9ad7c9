# D1614: on a disk that two regions shared, acknowledgements were far slower than 0ab53f81's

**Status:** open. Two suspects are taken out, and the case has not been run since.

**Found by** [the comparison with the release](../where-the-time-goes.md#an-edges-cpu), at 3d46f36c.

**How it showed.** Two regions of 500,000 spans/s wrote about 400 MB/s to one VM's disk. The release's p99 was 0.5 to 1.4 s, and the new build's 1.5 to 3.0. Its models were 1 to 11% larger, probably for the spans that came late.

**Cause.** It is not known. That build read segments past the page cache, and wrote copies of fingerprints past it with no sync between their pieces. Both are taken out. Its beat also shortens when answers are late (D1510), which makes more syncs.
On another machine, whose disk keeps up with two regions, the p99 was 57 ms with and without those writes, and 72 ms for the release, in one run each.

**Tests.** None. It takes a disk that is at its limit.
