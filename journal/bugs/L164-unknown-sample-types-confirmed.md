# L164: a CPU profile with an unknown kind of sample is confirmed and not stored

**Status:** fixed.

**Found by** a model's reading of what other profilers write.

**How it showed.** A pprof with the types `events/count` and `stack_depth/count` and a period of CPU time, as Julia's PProf.jl has written it, got 200 and counted as 0.

**Cause.** Whatever was not recognised as time was passed over like a heap profile. [L43](L43-cpu-profile-confirmed-and-dropped.md) and [W113](W113-time-of-threads-dropped.md) were cases of the same default.

**Fix.** There are now three outcomes. A profile is stored, or it is passed over because something in it shows that it measures another thing, or it gets 400 with its types and what to change.
More are stored: the default or only plausible count beside a period of time, and the events by which perf, simpleperf and async-profiler sample the CPU. Those names are from memory of the converters; none was run.
The new rules run only where the old ones find no time, so every profile that 1672ed94 stored keeps its fingerprint.

**A trade-off.** A request is refused whole, so one unknown profile costs the others in its push. Storing those and passing over the unknown one would have kept the silent loss.
So the types that senders are known to mix with CPU time, such as the eBPF profiler's `off_cpu` and `events`, are listed as other things. [L195](L195-unknown-profile-costs-others.md) narrowed the refusal.

**Changed tests.** Two rows expected this bug. `ticks` with the display name `cpu` is now stored (`TestTheSampleTypeConfigSaysWhatAProfileCounts`), and `events` with a period of 1 ns of CPU is now refused (`TestAPprofSaysWhatItsOwnCountsAre`).

**Tests.** `TestSampleTypes` and `TestAProfileThatMayBeOfTimeIsNotPassedOver` in `internal/model/stacks`.
