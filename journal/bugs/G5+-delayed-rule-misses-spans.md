# G5+: a ruler with a delay misses spans

**Status:** open. It is what the fix of [G5](G5-rules-miss-calls.md) left. It was also reported as M18.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** Of 60 rules that asked about 30 s ago, 2 never saw a window whose delivery took 2 s longer, and 10 never saw a late span.

**Likely cause.** A time within a delivered window gets exactly that window.

**Tests.** `remainders/delayed_rule_misses_spans` in `test/cases`.
