# E12: after a renewal, withdrawing a node's certificate did not cut it off

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A center's certificate was renewed with no restart, and later withdrawn. It still got 1,160 of 1,160 spans that were sent 30 to 45 s afterwards.

**Cause.** A connection is judged by the certificate of its handshake, and the link's never go idle. So they ran on under the replaced certificate, which nobody had withdrawn.

**Fix.** `init --withdraw` also lists the earlier certificates of the same holder, which it keeps in `authority/replaced`. Whoever has a host has had those keys too.

**Considered.** Closing connections at a renewal relies on the host that is to be cut off.

**Cost.** None. A certificate that was renewed by other means than `init` must still be named.

**Tests.** `TestWithdrawingACertificateWithdrawsThoseThatItReplaced` in `internal/tools/cluster`, which failed before.
