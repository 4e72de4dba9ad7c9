# E1: keys that the operator asked to drop reached the center

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** Two keys in one item, a trailing no-break space, or a second `init --drop-keys` dropped nothing, with no message.

**Cause.** Items were matched exactly as typed. `init` passed over nodes that exist, and `cluster up` wrote their files anew from its flags.

**Fix.** `span.DroppedKeys` drops each word of an item as well as the item, for nodes and for `fit`. What cannot work is refused at start: `*`, `service.name`, `drop_keys` on a center, and a dimension that is not one key. `init` adds its keys to existing edges, and `cluster up` keeps theirs.

**Cost.** A real key with a space, such as `Card Number`, also drops keys named `Card` and `Number`.

**Considered, or wrong at first.** Refusing every item with a space would have left no way to drop such a key, and kept an upgraded edge from starting.

**Tests.** `TestDroppedKeysAsPeopleTypeThem` and `TestKeysThatWouldDoNothingAreRefused` in `internal/node/config`; `TestASecondInitAddsItsKeys` and `TestASecondClusterUpKeepsItsKeys` in `test`; the case `operator/drop_keys_as_typed`.
