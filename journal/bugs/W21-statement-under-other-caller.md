# W21: statements regenerate under endpoints that never ran them

**Status:** open.

**Found by** an independent test of regenerated values, run by a model.

**How it shows.** It takes a window with few requests, and there is no mark. Release 732badbd was right.

**Likely cause.** Under 64 spans, the test of whether values follow the caller gives up if all keys together have many combinations.

**Tests.** `values/statement_under_other_caller` in `test/cases`.
