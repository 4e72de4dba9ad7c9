# L6: the Collector drops all spans if the token file has a second line

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** The Collector confirms every span, and no request reaches an edge.

**Likely cause.** The manual passes the whole file as a header, and gRPC refuses a line break for good.

**Tests.** `senders/collector_drops_all_with_token_file` in `test/cases`.
