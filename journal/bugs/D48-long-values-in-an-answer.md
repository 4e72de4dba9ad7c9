# D48: one Jaeger search ended a center, when spans had a long value

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is [D13](D13-queries-pass-memory.md) by another trigger, and 2416ff7 has it too.

**How it showed.** 20 traces of 1,000 spans had one statement of 60 kB. A default search took a center of 1 GiB past 2.5 GiB, where it was ended.

**Cause.** Each span of an answer counted for 5 kB, whatever its values. The model has a value once, and the answer has it for each span.

**Fix.** A span counts for four times its text, if that is more (now in `query/shown.go`). The measured peaks were two to three times the text.

**Cost.** Such traces are left out sooner, with a warning. `export` streams them.

**What went wrong.** The first version read each span's resource, and panicked in the UI's searches that deal no values. `TestEachRareValueIsFoundOrSaidToBeUnknown` caught it in the full run.

**Tests.** `TestLongValuesCountAsMemoryForEachSpanOfAnAnswer` in `internal/center/query`, which fails with the fix undone, in both the search and the look-up.
