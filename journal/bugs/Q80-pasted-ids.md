# Q80: a pasted line opened the wrong trace, or none

**Status:** fixed.

**Found by** an independent test of the pages in a browser, run by a model.

**How it showed.** `original_trace_id=A trace_id=B` opened A, with no word of B. `Trace ID: T` after four UUIDs was not found, and neither was a decimal `dd.trace_id`.

**Cause.** Any name with "trace" in it counted alike, and the first id that was found won. A name could hold no space, only four ids were tried, and every id was read as hexadecimal.

**Fix.** A request's own id comes before one whose name has another word, such as "original" or "parent". Each named id is a choice of its own, and a trace's page links to all the ids that were not tried. Names may have spaces, `0x` or a terminal's colours before the id. Digits alone are tried as decimal too, base64 is read, and an id of zeros is passed over.

**What is left.** Datadog's decimal id is the lower half of a 128-bit id. The rings index a hash of the whole id, so without `_dd.p.tid` in the line such a trace can be found only if a span has that number as a value. The page searches for it, and says so.

**Tests.** `TestTheSearchBoxReadsEachFormOfAnID` in `test` failed before.
