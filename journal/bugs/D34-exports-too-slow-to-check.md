# D34: exports of short windows were too slow for `check` to end

**Status:** fixed.

**Found by** the project's own 20-minute mixes of faults.

**How it showed.** Three mixes timed out after their last fault. With 300 models in reach, the export of one window of 2,500 spans took 1 to 2 s, and `check` makes one for each window.

**Cause.** A regression of the fixes to [joins](F10-forgotten-parents.md), which look for each key in every model within 15 minutes. Each look was four binary searches through memory that no cache held, and a cut trace asked for the same key many times.

**Fix.** A call remembers the anchors that it found for a key, and each page of links gets a Bloom filter when it is read. The same exports take about 0.2 s of CPU, and give the same bytes.

**Cost.** Up to 3 bytes for each link that is in memory.

**Wrong at first.** Remembering keys alone saved only two fifths: most keys are asked once or twice.

**What stays.** A key still costs a page of every model in reach, which is about 370 with 12 regions. That was not measured at full size.

**Tests.** None in CI, as it is a matter of time. `TestMixedFaults` with `-mix-for 20m` shows it.
