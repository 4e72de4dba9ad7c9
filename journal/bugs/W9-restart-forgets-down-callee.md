# W9: a restart forgets a callee that is down

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** Its failed calls leave the service graph, with no mark.

**Cause.** A node learns the services from the sums that are left, and those may reach back less far than an outage.

**Fix.** Sums repeat each remembered fact on which one of their open calls rests, with the hour in which it was last seen. So it lasts its day for as long as calls are made.

**What is left.** A service that nobody has called for longer than all sums are kept is still forgotten at a restart. A stored directory would end that; see [W8](W8-remade-sums-double-calls.md).

**Tests.** `ledger/restart_forgets_down_callee` in `test/cases`, and `TestSumsRepeatWhatTheirOpenCallsRestOn` in `internal/center/sums`.
