# Q9: a value's slowdown is that of its slow windows alone

**Status:** open.

**Found by** an independent test of the UI's routes, run by a model.

**How it shows.** 40 like tenants were each called nine times as slow as the rest.

**Likely cause.** The models in which a value was no cause never count against it.

**Tests.** `pages/slowdown_of_slow_windows` in `test/cases`.
