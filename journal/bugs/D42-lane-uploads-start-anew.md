# D42: a large reserve never crossed a link that kept breaking

**Status:** fixed.

**Found by** a model's reading of the code, in an independent test of the core under faults.

**How it showed.** Only in simulation: a lane message that needed 45 s never arrived over a link that was up for 30 s at a time.

**Cause.** Each session sent it from its start, though the center still had the earlier chunks. Only windows were resumed.

**Fix.** A lane message of over four chunks first asks which of them the center has.

**Cost.** One round trip for each such message.

**Test.** `TestALargeLaneMessageCrossesALinkThatKeepsBreaking` in `internal/link`.
