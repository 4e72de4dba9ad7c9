# E15: with `drop_keys` set, every model lost values that no dropped key had fed

**Status:** fixed. It came with the fix of [E2](E2-drop-keys-paths.md) and was never released.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** With `drop_keys: [version]` from the first start, profiles labelled `service.version` had no version. With `[url.full]`, a service that gave up attributes lost its routes.

**Cause.** Nothing recorded what intake had dropped. So the shipper took every model for one that was older than the setting, and removed whatever the keys may have fed.

**Fix.** A segment's record has its writer's `drop_keys`. A cut has the keys that all its ranges share, and a spool entry those that all cuts and all records set aside share. The shipper takes out only the other keys.
The proof follows the data and not the time, so it holds for replays, late data and edges with different settings. A record without the field proves nothing.

**What is left.** A model without that proof is scrubbed as before: while one edge lacks the key, after etcd's data was lost, and from earlier releases.

**Cost.** The list of keys in each of those records in etcd.

**Tests.** `TestAKeyThatIntakeDroppedCostsAModelNothingMore` in `test/sim`, which failed before, and `TestAModelLacksOnlyTheKeysThatAllItsSourcesLack` in `internal/edge/leader`.
