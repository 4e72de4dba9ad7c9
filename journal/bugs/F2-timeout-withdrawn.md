# F2: a call that timed out was withdrawn by its own connection's span

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls that hung across a seal, each with a `tcp.connect` child, had no edge at all.

**Cause.** One piece of code judged a parent and child within a piece, and another at a join. The second withdrew an open call for any fragment under it. F4, F7 and half of F12 have the same root.

**Fix.** The rules are in `model/call`, and both use them. An end now carries what they need of its span and its piece. A step of the joins gathers the ends that its new ones bear on, settles them with and without those, and files the difference. So the order in which ends come does not matter, and a join can be undone.

**Cost.** Lists of cut calls of version 3. For a minute of the reference load at 100,000 spans a second they take 2.8 MB where they took 0.9, and its sums 19.2 MB where they took 16.2. A step holds the ends that it gathered, and up to 64 MiB of lists. With 137 such models in reach, of which 12 were new, one region's step took 1.2 CPU-s, without the disk. At five times that rate, twelve steps would fill a core, so up to four regions take theirs side by side. Twelve full regions were not run.

**Considered, or wrong at first.** Following chains of pieces through other regions would have had each region's step read every list several times, so chains are followed only within a region. A chain also ends at a parent that was found by a claim.

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`, which passed on the seeds 1 to 3 and 1000 to 1059. It lets an export leave one span in 300 without its parent: a claim cannot tell two like pieces of one trace apart. The counts must be exact.

**See also** F16: a client's set-up span doubles its call and hides its failure.
