# Should a window be sealed 12 s after its end?

**Decision:** the default grace stays at 20 s.

Sealing after 12 s makes all data 8 s younger, which is the largest step that is left toward the limit in [the table](where-the-time-goes.md). The rule that we set beforehand was to do so only if the fleet and messy workloads then have no more late spans and no more cut trees.

That needs no cluster. We generated four minutes of each workload at 15,000 spans/s, with seed 8811, and compared the time at which each batch is sent with its spans' seals.
A span is late if it is sent after its window's seal. A trace is cut if it has batches on both sides of the seal of its first window.

| Of 3.6 million spans and about 180,000 traces | Late spans at 20, 16 and 12 s | Cut traces |
|---|---|---|
| Reference | 0, 0, 0 | 0, 0, 0 |
| Fleet | 0, 0, 0 | 0, 0, 1 |
| Messy | 91,509; 96,182; 100,623 | 14,101; 14,867; 15,561 |

Messy has a tenth more of both at 12 s, and a twentieth more at 16, so the rule says no. A late span still counts once, but it shows a whole window later.
These figures leave out the time that a batch takes to be acknowledged, and retries, which can only add to them. An operator whose senders all flush within 5 s can set `grace`.
