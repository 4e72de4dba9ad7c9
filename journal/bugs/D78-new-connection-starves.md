# D78: under a quota, a new connection from a busy host got nothing

**Status:** fixed.

**Found by** a flood drill on unreleased code (commit b28d206d), run by a model.

**How it showed.** One of four equal senders on one host took 56,000 spans/s, then 4,000, and then none, while the other three went on. In the test, three old connections had 2,000 requests each in a minute, and a new one none.

**Cause.** A sender is admitted at a level of the bucket that rises with its recent bytes. So that reconnecting would not win, an unknown connection stood at the level of all its host's bytes.
The host's known connections each had a lower level, and kept the bucket there. A connection is known only once it is admitted, so it never was. Edges end every connection after 3 to 6 minutes, and all senders behind a proxy have one address.

**Fix.** A new connection starts with the recent bytes of its host's heaviest. One that reconnects for every request still adds up all its bytes.

**Cost.** A light sender that connects from a host with a heavy one shares its fate until those bytes have faded, by half every 10 s. [Y100](Y100-light-sender-waits-behind-its-host.md) has since ended that.

**Tests.** `TestANewConnectionGetsAsMuchAsTheOthersOfItsHost` in `internal/edge`, which failed before.
