# W6: any `db.` attribute stops a join across regions

**Status:** open. It was also reported as S9, which also has Z1 and V13.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** One callee had no call from its caller, another had 60 for 30, and all 60 server spans regenerated as fragments.

**Likely cause.** A span with such an attribute keeps no key.

**Tests.** `readers/database_in_other_region` in `test/cases`.
