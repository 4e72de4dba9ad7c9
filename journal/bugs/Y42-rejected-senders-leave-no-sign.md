# Y42: senders that fail the handshake leave no sign

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A sender that lacks TLS, or has a withdrawn certificate, is refused with no metric, log line or alert.
50 requests got 400, and `tracefold_intake_refused_total` stayed at 0.

**Cause.** Both servers ended a failed handshake without passing through `refuse`. So they did with TLS to a plain port, and with HTTP/1 to the port of gRPC.

**Fix.** All of those count under the reason `handshake`, which `TracefoldDataRejected` reads. A connection that only ends, or begins with `GET`, is a balancer's probe and does not count.

**Tests.** `TestASenderThatCannotConnectIsCounted` in `internal/edge/intake`. The first to show it was `restore/rejected_senders_leave_no_sign` in `test/cases`.
