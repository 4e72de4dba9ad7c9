# W22: regenerated children get another tenant's request

**Status:** open.

**Found by** an independent test of queries and exports, run by a model.

**How it shows.** Over 90% of late children did, and with 1,000 tenants 4% of all spans. Nothing was flagged.

**Likely cause.** A late child's parent is chosen by shape and time. Past 512 values, a key is no longer kept with its trees.

**Tests.** `readers/late_child_of_other_tenant` and `readers/many_tenants_mix` in `test/cases`.
