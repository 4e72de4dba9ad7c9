# I15: links lose what was clicked

**Status:** fixed.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** The value `"acme "` leads to the traces of `"acme"`, and a finding in r2 to those of all regions.

**Cause.** The center trims values (`center/webui/traces.go`). Links kept only the URL's regions, and the search box its filters.

**Fix.** Links to traces carry the comparison's regions. The form trims a typed value, and the center no longer does. The search box ignores filters. Real traces are not searched by shape, and now say so.

**Tests.** `TestASearchFindsAValueThatEndsInASpace`, `TestPagesLinkToWhatWasClicked`. `TestRealTracesSayThatAShapeDoesNotSelectThem` shows the note on shapes.
