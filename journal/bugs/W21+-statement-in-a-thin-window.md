# W21+: statements still regenerate under endpoints that never ran them

**Status:** fixed.

**Found by** an independent test that ran [W21](W21-statement-under-other-caller.md)'s first case again, run by a model.

**How it showed.** In a capture's first window of 42 queries, 20 were under the wrong endpoint, with no mark. 732badbd was right.

**Cause.** W21's rule looks only at keys with few values, and judged that over the whole service. This service also records its cache's commands under `db.query.text`, so the key had many. W21's test had no second row with that key.

**Fix.** A key also has few values if it has few in the row and window at hand: up to 100, and up to half as many as there are traces. The second bound keeps a user's id in a quiet window from dividing the row.

**Cost.** The astronomy shop's model grew from 308,739 to 309,356 bytes. Those of the other three public captures kept their size.

**Tests.** `TestAStatementKeepsItsEndpointThoughItsKeyHasManyValues` in `internal/model/regen` fails on 1672ed94. Its first draft did not, with one window and with each trace running either a statement or a command; why was not traced.
