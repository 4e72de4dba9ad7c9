# L151: a machine that replaced a drained one took no copies

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** An operator drained a center node, and started an empty machine under its name, as `drain` suggests. It was ready at once, and held 2 files against the others' 40 for good. After a second such replacement, one lost disk cost 13 windows.

**Cause.** A node took the mark `draining` from its name's record, even if that record was of another disk.

**Fix.** The mark belongs to the disk, so a new member ID starts without it.

**Cost.** A node that must rejoin with a new ID during a drain stops draining. The next `tracefold drain`, which the operator repeats anyway, begins it again.

**Tests.** `TestAMachineThatReplacesADrainedOneTakesItsCopies` in `internal/node/store` failed before. The tester's script then showed 14,500 of 14,500 spans.
