# W193: in an overload, retries on new connections ranked before all others

**Status:** fixed.

**Found by** a model, which tried a lead from an independent test.

**How it showed.** Two senders offered the same load, and one opened a connection for each try, as HTTP/1 can. It got 20,506 requests in, and the other 3,494.

**Cause.** A retry is ranked against how long its connection's tries usually wait. That began at zero, so on a new connection every retry was the oldest.

**Fix.** A new connection starts from what is usual for its host. The two senders now get 12,002 and 11,999.

**By design.** Shares go by connection and by service, so a sender that keeps several connections open gets several shares.

**Tests.** `TestRetriesOnNewConnectionsWinASenderNoLargerShare` in `internal/edge` failed before.
