# X5: dropped values show on calls to another region

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** `edges` and PromQL still give the caller's namespace and environment.

**Cause.** A file was hidden by its own region's keys, but a call has two ends.

**Fix.** The caller's namespace and environment also obey the caller's region. A row of the caller's side does not say where its callee ran, so there the callee's obey every region that ever had the key, unless the value is the caller's own.
That lasts until 26 hours after the drop, since an unanswered call gets its callee's place from a day's memory.

**Cost.** If only some regions drop such a key, the others' rows of the caller's side lose their callee's value for that time too, and are marked unknown.

**Tests.** `TestADroppedKeyLeavesBothEndsOfCallsBetweenRegions` in `internal/center`, and `ledger/dropped_key_shows_in_other_region` and `procedures/dropped_key_in_other_regions_calls` in `test/cases`.
