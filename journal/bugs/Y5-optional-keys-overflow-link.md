# Y5: optional keys make every model overflow the link

**Status:** open.

**Found by** an independent test of limits and budgets, run by a model.

**How it shows.** Coarsened models still took three times the whole link. With the link cut, the spool passed its bound.

**Likely cause.** Nothing compares a model's real size with its budget.

**Tests.** `limits/optional_keys_overflow_link` in `test/cases`.
