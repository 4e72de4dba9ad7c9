# W162: a caller's backlog hid new failures from a rule

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** A caller's spans were held up for six windows. When they came, a rule read no calls from `(caller not seen)`, though browsers had made five that failed.

**Cause.** The fix of W13 takes what joins withdraw from old windows out of the new ones, as they will lose the same. That is so only while the caller stays late.

**Fix.** It is done only for as much as is steady: what the models before the range withdrew, or each of the last three, or the last alone if its callers are still behind.

**Wrong at first.** Without that last case, the first late window of a steadily late caller read double, and W13's test failed.

**Cost.** A rule on the graph makes five more reads, if anything was withdrawn.

**What it left** was [W163](W163-backlog-in-parts-hides-calls.md), which is fixed.

**Tests.** `TestACallersBacklogHidesNoNewCalls` in `internal/center` failed before. `readers/rule_withdrawal_hides_failures` in `test/cases`.
