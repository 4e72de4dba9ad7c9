# E7+: a replaced machine accepts a retired token

**Status:** open. It is what the fix of [E7](E7-replaced-machine-old-token.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** It answered 200 to the retired token, and 401 to the present one.

**Likely cause.** Its `init` directory still has the old token, and the group keeps no record of retired ones.

**Tests.** `suspected/replaced_machine_takes_old_token` in `test/cases`.
