# Y100: under a quota, a light sender that connected beside a heavy one was refused

**Status:** fixed. It came with the fix of [D78](D78-new-connection-starves.md).

**Found by** an independent test under overload, run by a model.

**How it showed.** An edge of 256 MiB was offered three times what it takes. A sender of three spans a second that connected from the heavy senders' address was refused for 16 s, which is longer than an SDK retries. In a test of the quota alone, it was refused throughout.

**Cause.** A new connection stood at the level of its host's heaviest one, and started from that one's bytes. Edges end every connection after 3 to 6 minutes, and all senders behind a proxy have one address.

**Fix.** A host also has the sum of its connections' first requests, and a new connection starts from that if it is less. A sender that connects for each request still adds up all its bytes there.

**Cost.** A heavy sender that connects anew after every few requests counts as several lighter ones, as one with many connections does.

**What is no part of it.** A new connection cannot be told from those of a heavy sender at its address that connects for each request, as the quota comes before decoding. The same runs showed [Y101](Y101-full-window-refuses-light-senders.md).

**Tests.** `TestALightSenderThatConnectsBesideHeavyOnesIsNotRefused` in `internal/edge`.
