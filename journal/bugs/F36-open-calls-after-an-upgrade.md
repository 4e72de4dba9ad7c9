# F36: a few calls count twice after an upgrade from 2416ff7

**Status:** fixed.

**Found by** an independent check, run by a model.

**How it shows.** In the last windows that the old center had stored, calls were about 0.1% too high, with no mark.

**Cause.** A client near the top of a fragment is withdrawn only through a list that 2416ff7 did not store.

**Fix.** For the sums of that release, such a client's anchor is itself the open call.

**Tests.** `ledger/open_calls_across_an_upgrade` in `test/cases`, which had 200 calls for 100.
