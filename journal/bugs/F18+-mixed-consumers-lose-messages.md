# F18+: differently instrumented consumers lose messages

**Status:** open. It is what the fix of [F18](F18-receive-edge-vanishes.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 105 messages with 10 failures showed as 5 with none, with no mark.

**Likely cause.** Whether `receive` spans count is decided for a whole version of a service.

**Tests.** `remainders/mixed_consumers_lose_messages` in `test/cases`.
