# H6: regenerated timing misses its gates

**Status:** open.

**Found by** a model's reading of this journal ([after-the-root](../after-the-root.md), [attributes](../attributes.md)).

**How it shows.** On the messy workload, slow spans that end after the root are 8.33 points off, against a gate of 5.

**Cause.** The pieces of a cut tree do not know each other's ends, and the search that repairs timing gives up on wide trees and skewed hosts (`model/regen`).

**Tests.** Expected to fail: `TestTheMessyWorkloadMeetsItsTimingGates` in `test/cases`. No test shows small causes and the false wait.
