# Y5: optional keys make every model overflow the link

**Status:** fixed.

**Found by** an independent test of limits and budgets, run by a model.

**How it showed.** Coarsened models still took three times the whole link. With the link cut, the spool passed its bound.

**Cause.** A plan prices attributes by the values that it keeps. With optional keys, most bytes say which keys each span has, and trimming values leaves those. Nothing compared the result with the budget.

**Fix.** `Link.Fit` measures the model. While it is mostly attributes, and past the spool's room or a quarter past the link's budget, it is built again: first with the large services charged what they really took, and then with less room.

**Cost.** Such a model is built up to four more times. The service loses all attributes, and with them its trees, as the ladder has no step between.

**What failed.** Less room alone also coarsened a service that fitted. We did not try to mend the estimate: pricing each key's presence by its entropy would overprice keys that come together, as most do.

**Tests.** `TestOptionalKeysKeepTheBudget`, `TestOptionalKeysCostOnlyTheirService`, and `limits/optional_keys_overflow_link` in `test/cases`.
