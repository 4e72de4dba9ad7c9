# W1112: a flight recording with a period under a millisecond counts a fraction of its time

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer, after an unusual setting. The manual says "at the stated period", and profiles.md that time is exact.

**Input.** 3,000 samples of one thread over 3 s, with the setting `period` = `100 us`. The JDK raises such a period to 1 ms, and still states what was asked for.

**Expected.** 3 s, or a refusal.

**Got.** 0.3 s. A real recording of OpenJDK 17 had 2,108 samples of a thread that was busy for 3 s, and counted as 0.21 s.

**Cause.** `readSetting` in `edge/intake/topprof/jfr.go` takes the text as it is.

**The kind.** A stated setting is a wish, and the profiler has its own bounds.

**Tests.** `public/jfr_period_under_a_millisecond` is expected to fail.
