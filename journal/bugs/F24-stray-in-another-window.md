# F24: a call under the wrong Zipkin twin had no mark in its own window

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is what the mark of [F6](F6-shared-ids.md) missed.

**How it showed.** front called orders in another region, and that called stock in front's. The call to stock ended one window before the call to orders. That window had 20 calls from front to stock, which never were, and no mark.

**Cause.** The center marked the windows of the client and of the server that share an id. The child that was fitted under the client counts in its own, and the client's end did not say which that is.

**Fix.** A client has a further end for each such child that ends in another window, earlier or later (`Stray` in `model/ends.go`). The center marks that window too, and its requests served if the child is in the server's service.

**Considered.** Marking every window since the client's start would mark some with no such call, and miss a child that ends later.

**Cost.** 26 bytes at the center for each such end, and none on the link. Ends that are already stored have none.

**Tests.** `TestACallUnderTheWrongTwinIsMarkedInItsOwnWindow` in `internal/center/query`, which failed before.
