# Y20: one model can still need more than the center's memory

**Status:** open.

**Found by** a model's reading of the fix for Y1.

**How it shows.** Summing takes about 300 bytes for each row in each window of a model, and more for client spans. A model that needs more than `memory_bytes` is summed alone, but whole.

**Cause.** Spans under 15 minutes late are not paced, so a model can have 15 minutes of every row: 90 windows, if they last 10 s. Models that c298602d spooled were not paced by rows at all.
The center would have to keep the guide and the notes on disk.

**Tests.** Expected to fail: `TestRecentLateWindowsAreBounded`.
