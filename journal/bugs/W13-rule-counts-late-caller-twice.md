# W13: a rule reads twice the calls while a caller's spans are late

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** It read 400 calls and 40 failures a window for 200 and 20, with no warning.

**Likely cause.** Late windows are read apart, so their withdrawals are clamped to zero.

**Tests.** `readers/rule_counts_late_caller_twice` in `test/cases`.
