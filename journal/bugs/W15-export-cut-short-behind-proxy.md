# W15: behind a proxy, an export that is cut short passes for whole

**Status:** open.

**Found by** an independent test of senders and the Collector, run by a model.

**How it shows.** The command wrote 1,024 of 600,000 spans, and exited with 0.

**Likely cause.** It takes a missing trailer for success, and a proxy that speaks HTTP/1.0 passes on none.

**Tests.** `senders/export_cut_short_behind_proxy` in `test/cases`.
