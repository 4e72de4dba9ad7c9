# Q13: a card and Call trees disagree on the time spent waiting

**Status:** fixed.

**Found by** a model's reading of the code and the documents.

**How it showed.** The card had +4.01 ms, and Call trees −214 µs.

**Cause.** The card added up only the operations that grew.

**Fix.** It gives the service's own rows of the table.

**Tests.** `TestPagesSayWhatTheirFiguresAreOf` in `test`, in a browser.
