# W5: a call that is traced in two ways counts twice

**Status:** open.

**Found by** an independent test of spans and profiles as common libraries make them, run by a model.

**How it shows.** 20 calls showed as 40 for a database with its own spans, for a `receive` span under its producer, and for two libraries side by side.

**Likely cause.** Each of the two spans is counted by a rule of its own. A database's server answers a call only if it is named like the schema.

**Tests.** `field/database_own_spans`, `record/receive_under_producer` and `reports/call_traced_beside` in `test/cases`.
