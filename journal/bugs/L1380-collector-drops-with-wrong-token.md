# L1380: the shipped Collector drops spans that it confirmed, if its token is wrong

**Status:** open. No fix has been tried.

**Found by** a model that compared the documents with the promises, on 0ab53f81.

**How it shows.** A Collector with a wrong token confirmed 100 spans. It was started again with the right one and the same queue, and none of them counted. An alert about refused requests can fire, but no window is marked.

**Cause.** An edge answers `UNAUTHENTICATED`, which OTLP makes final, so the Collector deletes the request from its queue.

**Tests.** `senders/collector_drops_with_wrong_token` is expected to fail.
