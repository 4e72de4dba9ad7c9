# L1110, D1034: async-profiler's usual CPU profile in OTLP was refused, or confirmed and dropped

**Status:** fixed.

**Found by** two model-run testers of 0ab53f81. One ran async-profiler 4.6, and the other built inputs from public reports.

**How it showed.** A profile of the type `perf_events/count`, with a period in `perf_events/ns`, got 400. Beside another service's profile it got 200, and was not stored.

**Cause.** async-profiler names a sample type after its engine, and chooses the engine by what the host allows. The list had the two engines that had been seen, and lacked the one that most Linux hosts use.

**Fix.** `perf_events` is CPU time if its unit or its period's is one of time. By the profiler's source, that engine gives `ns` only for the CPU's clock, and `total` for any other event.
The source also has `j9_wall`, the engine for wall time on OpenJ9, which was missing too and is now wall time. OpenJ9 was not run.

**What is left.** `perf_events` in `total` may be cycles or cache misses, so it is still a profile of an unknown type. [L195](L195-unknown-profile-costs-others.md) says what its sender is told.

**Tests.** Four rows of `TestSampleTypes` came with the fix, but passed without it, as the test skipped a row whose profile was refused for unknown types. It no longer does, and those rows fail on the old code. The scripts are `public/otlp_perf_events_dropped` and `intake/async_profiler_otlp_refused`.
