# X3: the UI's caches go on naming a dropped key's value

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** The overview blames an address that exports already hide.

**Cause.** The UI had eight caches of its own, with keys that were made by hand. Only one of those had the dropped keys.

**Fix.** Those caches are gone. The UI keeps its work in the engine's cache of answers, through `query.Remember`, whose keys always have the dropped keys.

**Cost.** The UI now shares a sixteenth of `memory_bytes` with the engine's other answers. By calculation, the overview of 2,100 services in 12 regions needs about 250 MB, so a center with less than about 4 GiB reads some windows again for each delivery.

**Tests.** `TestNoKeptAnswerNamesADroppedKeysValue` in `internal/center/webui`. The first to show it was `ledger/dropped_value_stays_in_cards` and `senders/dropped_key_in_changes` in `test/cases`.
