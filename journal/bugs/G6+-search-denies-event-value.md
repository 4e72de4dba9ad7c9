# G6+: a search denies a value that is on events

**Status:** open. It is what the fix of [G6](G6-search-says-none.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** It found 0 of 5 traces, with no warning.

**Likely cause.** A key is not doubted if any span of the service has it as its own attribute.

**Tests.** `remainders/search_denies_event_value` in `test/cases`.
