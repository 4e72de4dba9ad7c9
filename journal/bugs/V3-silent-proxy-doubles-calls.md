# V3: behind a proxy that sends no spans, every call counts twice

**Status:** open. It was also reported as Z4 and M2.

**Found by** an independent test of the center, run by a model.

**How it shows.** 100 calls with 10 failures showed as 200 with 20. Release 732badbd was right.

**Likely cause.** The client counts for what it names and the server from `(caller not seen)`, and nothing relates the two.

**Tests.** `ledger/silent_proxy_doubles_calls` and `remainders/proxy_doubles_graph` in `test/cases`.
