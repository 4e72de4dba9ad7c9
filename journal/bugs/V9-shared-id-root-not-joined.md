# V9: a server that shares its client's id and has no parent is not joined

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 50 calls across regions showed as none, and as 100 traces.

**Likely cause.** Such a span is taken for Zipkin's only if it has tags and no scope.

**Tests.** `remainders/shared_id_root_not_joined` in `test/cases`.
