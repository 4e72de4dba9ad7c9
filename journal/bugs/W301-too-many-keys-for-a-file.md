# W301: a window with over a gibibyte of keys lost all its joins

**Status:** fixed.

**Found by** an independent test of the joins, run by a model, by reading.

**How it showed.** A span index was one file of the store, which holds 1 GiB. A larger one was left out with a warning, and the windows that needed it were marked.
At 12 to 13 bytes a span that is 82 to 90 million spans: about 1.4 million a second, or 290,000 with windows of five minutes.
1672ed94 had the same limit, but lost only its calls to other regions. Since [claims went](../one-index.md), every trace that a seal had cut stayed in pieces too.
A file just under the limit would also have failed its commit every time, as its label did not fit.

**Fix.** A span index that is too large for a file is stored in several. They are named, deleted and taken over together, and reads go across them.
The center still stores one that is passed to it as one file, so a region passes such an index only once it is thinned.

**Considered.** Thinning it until it fits would have needed no new field. But the commit would wait for that, and the next window's late spans would lose their parents with room on the disks.

**Tests.** `TestASpanIndexMayBeLargerThanAFile` in `internal/link/spool`, with parts of 10 bytes. Once, by hand, 1,200 MiB were stored and read back with the real size. No region was run at such a rate.
