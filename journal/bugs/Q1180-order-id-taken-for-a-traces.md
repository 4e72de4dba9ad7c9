# Q1180: an order's id that held a UUID was never searched for

**Status:** fixed.

**Found by** a model-run tester of the UI, in Chromium, on 0ab53f81.

**How it showed.** Pasting `order-UUID`, `ORD-2027011000012345` or the documented `order.id=UUID` gave "No real trace was found with the id…", though a span had that value.

**Cause.** The search box offers a trace first whenever a text holds what looks like a trace's id. The trace's page fell back on a search only if the id was the whole text, or was all digits, and then searched for the id alone.

**Fix.** If the text is one word or `KEY=VALUE`, and does not call the id a trace's, the page falls back on a search for that whole value. Offering the search first was the other choice, but a URL or a header that holds a trace's id would then no longer open its trace.

**Tests.** `TestAnIDThatIsNoTracesIsSearchedForAsItWasPasted` in `test` failed before.
