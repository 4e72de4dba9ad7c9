# X60: a roll-up hid peers and routes from after a key was dropped

**Status:** fixed.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** `server.address` was dropped 13 minutes into an hour, and later calls named their peer by `peer.service`. Once the hour was rolled up, all 60 calls were to `(other peers)`, where 47 had been to `maps`.

**Cause.** A dimension is hidden by its row's time, and all rows of a roll-up have the time of its start.

**Fix.** A query does not read a roll-up within which a key was dropped. It reads the shorter ones and the windows.

**Cost.** About 15 files in place of one, for that hour.

**Tests.** `TestARollUpHidesNothingFromAfterAKeyWasDropped` in `internal/center` failed before.
