# W1: blanking merges operations and routes that hold no credential

**Status:** open. It was also reported as V25.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** A fast, sound operation and a slow, failing one counted as one, with no mark. Their names had a word such as `token`, as in a route with `{token=*}`.

**Likely cause.** Names are scanned like payloads.

**Tests.** `senders/blanking_merges_operations` in `test/cases`.
