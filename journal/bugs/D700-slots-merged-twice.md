# D700: an edge that was short of memory merged its slots twice

**Status:** fixed.

**Found by** a model, from the logs of a run on separate VMs.

**How it showed.** After a death at full load, three edges took 33 s to encode their slots, where that usually takes under one. That this was the cause follows from the sizes, and was not seen in a process.

**Cause.** An edge over its budget dropped its merged slots, by an estimate that was three times their size. The plan then needed them merged again.

**Fix.** Their trees and keys wait in scratch files, and the estimate counts those once. [The journal](../a-death-at-full-load.md) has the sizes, and says when a slot is still dropped.

**Tests.** `TestAnOwnerThatIsShortOfMemoryKeepsItsSlotsOnTheDisk` in `edge/merge`.
