# H4: peers were merged or split

**Status:** fixed.

**Found by** a model, in the review that made the list of known bugs.

**How it showed.** `[2001:db8::b]` with the ports 8080 and 9090 gave one edge. `pay.test:443` beside `pay.test` with the port 443 gave two.

**Cause.** Only `http.host` and URLs were split into host and port.

**Fix.** `server.address` and `net.peer.name` are too.

**Cost.** A peer that was `host:port` is `host` from the upgrade on.

**Tests.** `TestAPeerIsItsHostAndPort` in `internal/center`.

**See also** F16: a client's set-up span doubles its call and hides its failure.
