# H4: peers are merged or split

**Status:** open.

**Found by** a model, in the review that made the list of known bugs.

**How it shows.** `[2001:db8::b]` with the ports 8080 and 9090 gives one edge. `pay.test:443` beside `pay.test` with the port 443 gives two.

**Cause.** Not traced. The address seems to be taken as written, without being split into host and port.

**Tests.** Expected to fail: `TestAPeerIsItsHostAndPort` in `internal/center`.
