# L17: spans were once missing after a power cut with one short copy

**Status:** open.

**Found by** an independent test of faults of disks, run by a model.

**How it shows.** On a loaded machine, 10,200 spans were missing after 45 s. 183 later runs were exact. The script now tells a loss from a delay.
Thirteen more runs of three power cuts each were exact too, at load averages of about 70 to 180 on 32 cores. So it is still not known whether it was a loss.

**Tests.** `disks/short_copy_closes_segment` in `test/cases`.
