# H1: a resource's attribute beat the span's own

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** A span with `deployment.environment=staging`, under a resource with `deployment.environment.name=production`, counted as production.

**Cause.** Both went into one table by key, and the newest name won, whoever had it.

**Fix.** The span and its resource have a table each. Every dimension asks the span's under all its names, and with its fallbacks such as a URL's host, before the resource's.

**Cost.** None measured.

**Tests.** `TestASpansAttributeBeatsItsResourcesUnderAnyName` in `internal/span`; the case `clients/resource_beats_span`.
