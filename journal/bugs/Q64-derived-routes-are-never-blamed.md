# Q64: a failing or slow route was not found if it was derived from paths

**Status:** fixed.

**Found by** an independent test of the clients and the UI, run by a model.

**How it showed.** One route of 26 went from 15% to 100% failures. If the spans had only `url.path`, the service's page said that there was no clear change, and Attributes ranked nothing. With `http.route` both named it.

**Cause.** Suspects and rankings weighed only attributes. A derived route is a dimension of the row, and the paths are too many to keep.

**Fix.** Both take a server span's route from its row. No edge judges whether a derived route is slow, so the center does, from the rows' histograms. The other dimensions have their values in attributes.

**What else it touched.** A stored suspect can now come from a path, so it is hidden once `url.path` or another source of routes is dropped.

**Cost.** Attributes reads the rows' sums of a service that has an operation with several derived routes. Windows that earlier releases stored name no such suspect, but are ranked.

**Tests.** `TestARouteThatIsDerivedFromPathsIsBlamed` and `TestDerivedRoutesAreRanked` in `internal/center/webui` failed before. `TestNoAnswerNamesARouteOfDroppedPaths` guards dropped keys.
