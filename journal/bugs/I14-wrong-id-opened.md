# I14: a pasted line opens another trace

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** An unknown `trace_id` beside a linked one opens the linked trace. A trace id of 31 digits beside a span id looks up the span id.

**Cause.** The center returns the first of the ids that it finds. The page knows only ids of 16 or 32 digits (`ui/src/ids.ts`).

**Fix.** If a line calls some ids a trace's, only those are tried, and they may lack leading zeros. A trace that is not the first id tried says so.

**Tests.** `TestAPastedTraceIDThatLacksItsLeadingZeroIsLookedUp`, `TestPagesThatSearch`. No test shows the note.
