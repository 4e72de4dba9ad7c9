# F2: a call that timed out was withdrawn by its own connection's span

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** 100 calls that hung across a seal, each with a `tcp.connect` child, had no edge at all.

**Cause.** One piece of code judged a parent and child within a piece, and another at a join. The second withdrew an open call for any fragment under it. F4, F7 and half of F12 have the same root.

**Fix.** The rules are in `model/call`, and both use them. An end now carries what they need of its span and its piece. A step of the joins gathers the ends that its new ones bear on, settles them with and without those, and files the difference. So the order in which ends come does not matter, and a join can be undone.

**Cost.** Lists of cut calls of version 3. For a minute of the reference load at 100,000 spans a second they take 2.8 MB where they took 0.9, and its sums 19.2 MB where they took 16.2. A step holds the ends that it gathered, and up to 64 MiB of lists. With 137 such models in reach, of which 12 were new, one region's step took 1.2 CPU-s, without the disk. At five times that rate, twelve steps would fill a core, so up to four regions take theirs side by side. Twelve full regions were not run.

**Considered, or wrong at first.** Chains of pieces were at first followed only within a region, and ended at a parent that was found by a claim; see [the property test](../cut-traces.md).

**Tests.** `TestNoAnswerDependsOnWhereATraceWasCut` in `internal/center/query`.

**See also** F16: a client's set-up span doubles its call and hides its failure.
