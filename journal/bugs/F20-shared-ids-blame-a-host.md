# F20: with shared span ids, a dead callee's failures go to an outside host

**Status:** open. 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** After one crashed request, the dead callee's next 100 failures were given to an outside host, with no flag.

**Cause.** Not confirmed.

**Tests.** Expected to fail: the script `calls/zipkin_blames_next_callee` in `test/cases`.
