# W27: a search denied a value that came with two types

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** One operation sent `4711` as a string and another as a number. A search in the second answered "none", with no warning.

**Cause.** A value that was kept under one type was taken to be absent from the values left out of every type.

**Fix.** That now holds only for its own type, and for types that cannot spell it.

**Tests.** `TestASearchDoubtsAValueThatWasKeptOnlyForOtherSpans` in `internal/center`, which failed before.
