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

**Tests.** In `internal/span/exact`: `TestATraceThatIsLargerThanAllQueriesMemoryIsNotDecodedWhole`. Expected to fail: `TestATraceWhoseProtobufIsLargerThanAllQueriesMemoryIsNotHeldWhole`.
