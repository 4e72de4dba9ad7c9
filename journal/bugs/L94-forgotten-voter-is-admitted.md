# L94: a voter that was forgotten after a loss of etcd's data may rejoin

**Status:** open. It is what the fix of L90 left.

**Found by** an independent reading of that fix, by a model.

**How it shows.** Its directory is admitted after the region has stopped waiting for it, so some of its spans may count twice.

**Likely cause.** `Forget` records it under the ID `unknown`, which `checkWelcome` never matches. Whether another guard stops the double count was not traced.

**Tests.** None. It has not been reproduced.
