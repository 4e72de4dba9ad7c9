# X3: the UI's caches go on naming a dropped key's value

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** The overview blames an address that exports already hide.

**Likely cause.** The caches' keys do not include the dropped keys.

**Tests.** `ledger/dropped_value_stays_in_cards` and `senders/dropped_key_in_changes` in `test/cases`.
