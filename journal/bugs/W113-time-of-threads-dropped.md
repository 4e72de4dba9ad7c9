# W113: counts of time that named threads were confirmed and not stored

**Status:** fixed. The fix of [W40](W40-other-counts-become-cpu.md) had caused it.

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** A pprof whose counts are named `wall_all_threads` or `cpu_time_per_thread` got 200 and counted as 0. Release c298602d stores them. The profiles were written for the test.

**Cause.** The words `thread` and `goroutine` meant that counts are not time, even after `cpu` or `wall`.

**Fix.** They mean that only in other names.

**Tests.** `TestAPprofSaysWhatItsOwnCountsAre` in `internal/edge/intake` failed on such names before.
