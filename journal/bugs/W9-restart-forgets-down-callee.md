# W9: a restart forgets a callee that is down

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** Its failed calls leave the service graph, with no mark.

**Likely cause.** The day's memory of services is rebuilt from whatever sums remain.

**Tests.** `ledger/restart_forgets_down_callee` in `test/cases`.
