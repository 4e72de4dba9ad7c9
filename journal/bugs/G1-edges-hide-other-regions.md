# G1: one region's graph hid another's lost windows and keys

**Status:** fixed.

**Found by** two independent tests, of the center's storage and of its answers, each run by a model.

**How it showed.** `edges` had 0 of 1,000 calls between two regions, with no gap or mark, if the other region's windows were lost or the caller's keys were gone. With late callees no query of those windows was marked.

**Cause.** `Unjoined` looked only at what other regions had yet to deliver. The mark for keys was on the callee's region alone, and on its model's window instead of its spans'.

**Fix.** `center/ledger/unjoined.go` works out all that a region's calls may lack: others' lost and incomplete windows, and keys that were gone, at both ends. It marks only
windows to which a model with cut ends adds. A query that reads its callees' regions also reports what those have not joined yet, or have expired.
PromQL took the first such run for the one that it must wait for, so `Joined` now says that by itself.

**Limit.** A loss marks its own time and one window on either side. A call whose two spans end further apart, such as a lagging consumer's, can lose its other end unmarked. To mark all
of the 5 to 15 minutes in which ends are joined would mark mostly complete windows, and the ledger does not record which fragments found no parent.

**Tests.** `TestCallsAreMarkedWhenTheWindowOfTheirOtherEndIsLost` and `TestKeysThatAreGoneMarkBothEndsInTheSpansWindow`. Both failed before.
