# D57: many short attributes, or escapes, took a Jaeger answer past the center's memory

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is [D48](D48-long-values-in-an-answer.md) by another trigger.

**How it showed.** One search for spans with 100 boolean attributes took a center of 1 GiB to 1,100 MiB, and two to 2,168. With one XML value it was 889 and 1,155.

**Cause.** A span counted only for its text. An attribute takes about 200 bytes however short it is, and JSON writes `<` as six.

**Fix.** `query/shown.go` counts each attribute, element, event and link, and each text by its length in JSON. A resource counts once, as an answer has it.
The peaks were then 588 and 911 MiB for the attributes, and 323 and 651 for the XML.

**Cost.** Such traces are left out sooner, with a warning. `export` streams them.

**Test.** `TestAnAnswerHasRoomByWhatItsSpansTake` in `internal/center/jaeger`.
