# Y14: Jaeger's page size is refused, and so is HTTP/2 without TLS

**Status:** open.

**Found by** an independent test of spans and queries as common clients make them, run by a model.

**How it shows.** Both get status 400. The script shows the first.

**Likely cause.** Every unlisted `query.*` parameter is refused, and the HTTP port reads only HTTP/1.

**Tests.** `reports/summary_pages` in `test/cases`.
