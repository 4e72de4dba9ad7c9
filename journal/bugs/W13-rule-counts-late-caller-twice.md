# W13: a rule reads twice the calls while a caller's spans are late

**Status:** fixed.

**Found by** an independent test of queries and exports, run by a model.

**How it showed.** It read 400 calls and 40 failures a window for 200 and 20, with no warning.

**Cause.** A rule reads late windows apart from its own, so what joins withdraw from them was cut off at zero.

**Fix.** It also reads by how much the withdrawals exceed the late calls, and takes that from the same series' new calls.

**What is left.** A rule cannot take back what it has recorded. After a lone burst it sees those calls from `(caller not seen)`, and later from their caller.

**Tests.** `TestARuleCountsACallOnceWhileItsCallerIsLate` in `internal/center`; `readers/rule_counts_late_caller_twice` in `test/cases`.
