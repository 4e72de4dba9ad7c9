# J11: JSON past a limit was called malformed

**Status:** fixed. It was left by the fix of [D37](D37-slow-numbers.md).

**Found by** an independent test of the clients and their answers, run by a model.

**How it showed.** A request with over 50,000 numbers with large exponents got 400, which says to drop it, where 413 is documented. So did one that was nested too deep, and one with 50,000 texts such as `user-123` as `intValue`, which is within the limits.

**Cause.** Intake took every error of the converter for a malformed request. Any text with three characters after an `e` counted as such a number.

**Fix.** Both limits answer 413, and only what begins with such a number counts.

**Cost.** None.

**Tests.** `TestJSONPastALimitIsTooLarge` in `internal/edge/intake`, which failed before, and `TestOnlyNumbersCountForTheLimitOnExponents` in `internal/span/otlpfile`.
