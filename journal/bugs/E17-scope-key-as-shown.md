# E17: a scope's attribute that was dropped by its shown name reached the center

**Status:** fixed. Until the fix of [E15](E15-every-model-scrubbed.md), the shipper took it out of models.

**Found by** an independent test of that fix, run by a model.

**How it showed.** With `drop_keys: [otel.scope.attribute.tok]`, the value was in the center's export. With `[tok]` it was not.

**Cause.** Intake knows such an attribute by its own key, so it let it in, while its segments said that the key was dropped.

**Fix.** That name also drops the own key (`DroppedKeys`). So it is gone before anything is stored, from real traces too.

**Cost.** A span's or a resource's attribute with the same key is dropped as well.

**Tests.** `TestAScopesAttributeIsDroppedByTheNameThatIsShown` in `internal/span`, which failed before.
