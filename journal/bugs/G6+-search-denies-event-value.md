# G6+: a search denies a value that is on events

**Status:** fixed. It is what the fix of [G6](G6-search-says-none.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it showed.** It found 0 of 5 traces, with no warning.

**Cause.** A key was not doubted if any span of the service had it as its own attribute.

**Fix.** It is doubted wherever spans had events of the program's own. A model keeps no attribute of an event, so it cannot know.

**What it left** was [W90](W90-search-denies-value-on-exception.md), which is fixed.

**Tests.** `TestASearchDoesNotDenyAValueThatMayBeOnAnEvent` in `internal/center` failed before. The first to show it was `remainders/search_denies_event_value` in `test/cases`.
