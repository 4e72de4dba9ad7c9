# N10: a brief value was spread over its window

**Status:** fixed.

**Found by** a model, while it tried the neighbours of [H9](H9-burst-smeared.md).

**How it showed.** An attribute had a value for 20 s. 1,185 of the 1,997 regenerated spans with that value were over 5 s outside that time, with no flag.
After a first fix that was still so for a value that one request in a hundred had (13 of 20), and for a busy service whose value changed over (3,823 of 6,800 were over 10 s late).

**Cause.** Each tree keeps its time, and so did the values that it shares among its spans. But a span's own values were counted for the whole window, and dealt to any span of their row.

**Fix.** A shard logs with each span the step in which its tree ended, which the center knows too. The slot's owner tests whether each value's rate changes, against the traffic of its own rows.
It does so for each row, and for all of a service's rows together. Where a rate changes, the window is cut into periods, and the value's factor is counted for each period. The center gives a span a tuple of its tree's period.

| Option | Result |
|---|---|
| A shard notices runs of one value, and keeps such a key with its trees | Release 1672ed94 did this. It took 16 runs to see a mix, a shard looked at one trace in 32, and the values had a bounded allowance. Runs go by the order of arrival, so each batch of a pod looked like a change. A flag for a full allowance (7801546b) therefore flagged steady traffic, and was undone |
| Each value's first and last time | Not built. It misses two bursts, and a rate that rises from 20% to 100% |
| The period as part of a class, as the window is since [N3](N3-values-cross-windows.md) | Not built. Every other key of the row would be counted for each period too, and a cell's durations could not be divided among its classes |
| Counts for every step | Not built. That is 4.6 bits for each value of each span |
| Periods for one factor, where a test finds a change | Chosen. It goes by the spans' own times and sees all of them. At b28d206d, a steady reference minute at 100,000 spans/s took 13.66 MB, against 13.68 before |

**What cannot be known.** A change needs 14 nats of evidence, which a value that lasts 20 s has from about 13 traces. A rarer value of a span's own cannot be told from a steady one, and can be anywhere in its window.
A window has at most 64 moments, so one of over 160 s keeps these times less finely.

**Tests.** In `internal/model/regen`, `TestABriefValueOfFewRequestsRegeneratesWhenItOccurred` and `TestABusyServicesChangeRegeneratesWhenItOccurred` failed before, and `TestAValueRegeneratesWhenItOccurred` has 14 more cases.
`TestBatchesOfPodsWithTheirOwnValuesAreNotFlagged` and `TestBatchesOfPodsLeaveRoomForAnotherServicesChange` guard against the flag that was undone.
