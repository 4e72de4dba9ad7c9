# D58+: real traces are decoded before they are charged

**Status:** partly fixed: a very large trace is still held whole, though encoded. It is what the fix of [D58](D58-look-ups-uncounted.md) left.

**Found by** a model's reading of the code and the documents.

**How it showed.** A protobuf look-up decoded up to 16 MiB from each region, which takes ten times that. Each search decoded a trace before it weighed it.

**Cause.** A look-up counts for at most one query's limit, so that `format=protobuf` gives a trace of any size, and a search counted only what it kept.

**Fix.** Once a trace's decoded spans take one query's memory, further ones stay encoded, and filters decode them a piece at a time (`archive/part.go`). A protobuf answer joins those pieces, and no longer copies the decoded spans first.
A search counts the trace that it is reading, so other queries see that memory.

**Cost.** Such a trace is decoded twice, and again for each filter of a search. It was not measured on real processes.

**What is left.** The encoded pieces, about 150 bytes for each span and the one piece that is being decoded can still pass the limit, and the excess is not counted.
To bound them without refusing what is answered today, the answer would have to be written as it is read, but its headers give its length and what it lacks.

**Tried, and not kept.** We counted all of a look-up's memory, so that it would be refused past what all queries may take. The trace of `TestATraceThatIsLargerThanAllQueriesMemoryIsNotDecodedWhole` then counted for 635 kB, where all queries have 250, so it was one to refuse.
That is the region's answer and its copy, the decoded spans, the packed ones and the table of duplicates. So this bound takes away the only route to such a trace, which is answered today.

**Tests.** In `internal/span/exact`: `TestATraceThatIsLargerThanAllQueriesMemoryIsNotDecodedWhole`. Expected to fail: `TestATraceWhoseProtobufIsLargerThanAllQueriesMemoryIsNotHeldWhole`.
