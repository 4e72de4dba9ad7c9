# Y14: Jaeger's page size is refused, and so is HTTP/2 without TLS

**Status:** fixed.

**Found by** an independent test of spans and queries as common clients make them, run by a model.

**How it showed.** Both get status 400. The script shows the first.

**Cause.** Every unlisted `query.*` parameter was refused, and the HTTP ports read only HTTP/1.

**Fix.** A page size limits the one page that there is. An edge hands a connection that speaks HTTP/2 to the standard library's server, which the center uses too. Over TLS, HTTP/1.1 is still preferred, so no present sender changes its protocol.

**Cost.** Requests over HTTP/2 are not gathered into [bursts](../beat.md). What that costs was not measured.

**Tests.** `TestAProxyMaySpeakHTTP2WithoutTLS` in `internal/node`, and `reports/summary_pages` in `test/cases`.
