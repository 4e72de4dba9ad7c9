# N10: a brief value is spread over its window

**Status:** fixed.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md). It was first listed as a limit.

**How it showed.** An attribute had a value for 20 s. Of the 10,342 regenerated spans with that value, 4,499 were over 5 s outside those 20 s, with no warning.

**Cause.** Each tree keeps its time, and so did the values that it shares among its spans. But a span's own values were counted for the whole window, and dealt to any span of their row.

**Fix.** A shard logs with each span the step in which its tree ended, which the center knows too. The slot's owner tests whether each value's rate changes, against the traffic of its own rows.
It does so for each row, and for all of a service's rows together. Where a rate changes, the window is cut into periods, and the value's factor is counted for each period. The center gives a span a card of its tree's period.

| Option | Result |
|---|---|
| Each value's first and last time | Not built. It misses two bursts, and a rate that rises from 20% to 100% |
| The period as part of a class, as the window is since [N3](N3-values-cross-windows.md) | Not built. Every other key of the row would be counted for each period too, and a cell's durations could not be divided among its classes |
| Counts for every step | Not built. That is 4.6 bits for each value of each span |
| Periods for one factor, where a test finds a change | Chosen. A steady reference minute at 100,000 spans/s took 13.66 MB, against 13.68 before |

**What is left.** A change needs 14 nats of evidence, which a value that lasts 20 s has from about 13 traces. A rarer value of a span's own can still be anywhere in its window.
A window has at most 64 moments, so one of over 160 s keeps these times less finely.

**Tests.** `TestAValueRegeneratesWhenItOccurred` in `internal/model/regen` has 14 cases, of which 13 failed before.
