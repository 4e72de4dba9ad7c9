# I15: links lose what was clicked

**Status:** open.

**Found by** an independent test of the UI in a browser, run by a model.

**How it shows.** The value `"acme "` leads to the traces of `"acme"`, and a finding in r2 to those of all regions.

**Cause.** The center trims values (`center/webui/traces.go`). The rest is not traced.

**Tests.** Expected to fail: `TestASearchFindsAValueThatEndsInASpace` in `internal/center/webui`. No test shows the region, the shape and the search box.
