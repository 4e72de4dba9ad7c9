# W40: counts of other things become CPU time

**Status:** fixed.

**Found by** an independent test of senders and clients, run by a model.

**How it showed.** A profile of objects, bytes or cycles can count as CPU time, with no flag, if only its name or the query's `units` says what it counts.
One second of CPU read as up to 300,001 s. The requests were written for the test.

**Cause.** A suffix was read only for folded stacks, from a short list. Any count whose type began with `cpu` was taken for samples, and a unit of time in the query was ignored.

**Fix.** It is that of [L43](L43-cpu-profile-confirmed-and-dropped.md). Counts whose name has a word such as `cycles` or `migrations` are not time.

**A changed test.** `TestTheQuerysUnitsSayWhatAPprofCounts` expected 100 counts with `units=nanoseconds` to be a second, which is this bug. It now sends a billion.

**Tests.** `TestTheQuerySaysWhatPlainCountsAre` and `TestAPprofSaysWhatItsOwnCountsAre` in `internal/edge/intake` failed before. The first to show it was `readers/other_counts_become_cpu` in `test/cases`.
