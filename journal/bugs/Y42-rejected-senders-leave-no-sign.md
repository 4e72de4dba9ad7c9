# Y42: senders that fail the handshake leave no sign

**Status:** open.

**Found by** an independent test of the operator's tools, run by a model.

**How it shows.** A sender that lacks TLS, or has a withdrawn certificate, is refused with no metric, log line or alert.
50 requests got 400, and `tracefold_intake_refused_total` stayed at 0.

**Likely cause.** The HTTP and gRPC servers of `edge/intake` answer a failed handshake without passing through `refuse`.

**Tests.** `restore/rejected_senders_leave_no_sign` in `test/cases`.
