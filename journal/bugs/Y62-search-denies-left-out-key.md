# Y62: a search denies an attribute whose key intake left out

**Status:** open. It is what the fix of [W28](W28-new-pod-loses-resource.md) left.

**Found by** an independent test of the fixes for overload, run by a model.

**How it shows.** A span or a resource has over 1,024 attributes, or a resource's keys do not fit in 32 KiB. A search of regenerated traces for one of the last finds nothing, with no warning.

**Cause.** The model flags the service with `attribute values`, as it does for a value that is only opaque. Nothing in its table says that keys are missing.

**What a fix needs.** A flag of its own, in the record and in the model's table. None was tried. A warning for every such flag, or for every service with 1,024 keys, would doubt searches that are right.

**Tests.** Expected to fail: `readers/search_denies_left_out_key` in `test/cases`.
