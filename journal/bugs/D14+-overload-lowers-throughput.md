# D14+: an overloaded region falls well below its capacity

**Status:** open. It is what the fix of [D14](D14-behind-stays-behind.md) left. It was also reported as S1+, V21, M21 and D105.

**Found by** a model's reading of the code and the documents.

**How it shows.** It took 40 to 70% of it, and data was 343 s old. On separate machines it did not recover.

**Likely cause.** Intake competes with the commit for the CPU.

**Tests.** None. It needs real processes that are flooded past their CPU for minutes.
