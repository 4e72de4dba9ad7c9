# D58+: real traces are decoded before they are charged

**Status:** open. It is what the fix of [D58](D58-look-ups-uncounted.md) left.

**Found by** a model's reading of the code and the documents.

**How it shows.** A protobuf look-up may hold 16 MiB from each region, and each search decodes a trace before it weighs it.

**Cause.** A look-up counts for at most one query's limit, so that `format=protobuf` gives a trace of any size, and a search counts only what it keeps. To bound both without refusing what is answered today, the center would have to work on a trace piece by piece.

**Tests.** Expected to fail: `TestATraceThatIsLargerThanAllQueriesMemoryIsNotDecodedWhole` in `internal/span/exact`.
