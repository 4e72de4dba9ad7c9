# W1020: async-profiler's wall-clock recording counts a fifth of its time

**Status:** open. No fix has been tried.

**Found by** a model-run tester of senders and profiles, on 0ab53f81.

**How bad.** A wrong answer, with no mark. Plain use is enough: the event `wall`, with no interval given.

**Promise.** 1: a profile's time is exact.

**How it showed.** async-profiler 4.6 recorded a JVM with one busy thread for 4 s. The center had 0.86 s of CPU and 18 s of wall time. With `interval=20ms` it had 4.04 s and 89 s.

**Cause.** async-profiler then writes the setting `interval` as 0, and samples every 50 ms. `weigh` in `topprof/jfr.go` knows that default for a second sampler, but takes 10 ms when `wall` is the main event.

**Runs.** `jfr_wall_default_interval`: 3 of 3 runs, and once with the real recording.

**Tests.** `intake/jfr_wall_default_interval` is expected to fail.
