# W123: a user's domain is taken for a database's server

**Status:** fixed.

**Found by** an independent test of the graph's fixes, run by a model.

**How it shows.** `jdbc:sqlserver://users:1433;user=me@corp` and its like for `orders` were one node, `app@corp`.

**Cause.** The fix of P12 took whatever followed a URL's last `@` for its server.

**Fix.** An `@` in the parameters is passed over.

**Tests.** `TestADatabaseIsItsNameAndItsServer` in `internal/center`.
