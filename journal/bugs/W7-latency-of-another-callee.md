# W7: a call to another region gets another callee's latency

**Status:** open. It was also reported as Z5.

**Found by** an independent test of the center, run by a model.

**How it shows.** Calls of 30 ms had a p99 of 2 s, with no flag.

**Likely cause.** A joined call is dealt any duration of its row, also those of calls that stay open.

**Tests.** `ledger/untraced_latency_dealt_to_callee` in `test/cases`.
