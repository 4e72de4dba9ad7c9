# Y62: a search denies an attribute whose key intake left out

**Status:** fixed. It is what the fix of [W28](W28-new-pod-loses-resource.md) left.

**Found by** an independent test of the fixes for overload, run by a model.

**How it shows.** A span or a resource has over 1,024 attributes, or a resource's keys do not fit in 32 KiB. A search of regenerated traces for one of the last finds nothing, with no warning.

**Cause.** The model flagged the service with `attribute values`, as it does for a value that is only opaque. Nothing in its table said that keys were missing.

**Fix.** As for [W90](W90-search-denies-value-on-exception.md), such a span or resource gets the attribute `tracefold.omitted`, and searches of its spans warn.

**Cost.** It takes the place of the last attribute that would have fitted.

**Tests.** `TestIntakeNotesAKeyThatItOmits` in `internal/span/record`, and `readers/search_denies_left_out_key` in `test/cases`, which failed before.
