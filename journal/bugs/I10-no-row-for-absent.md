# I10: By value has no row for spans without the key

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** It showed four healthy rows, with 30 of 649 errors.

**Cause.** The rows of an attribute are made from its values' counts alone (`center/webui/attributes.go`).

**Fix.** A row's spans beyond those that have a value make the row "(none)". Where spans have several values of the key, as with events, that row can be low.

**Tests.** `TestByValueHasARowForSpansWithoutTheKey`. In a browser, with the Go SDK's spans: `TestByValueShowsAnSDKsRequestsThatLackTheKey`.
