# W134: the keys of servers without span flags still shorten the spool

**Status:** open. It is what the fix of [Z8](Z8-spool-lasts-half-its-time.md) left.

**Found by** an independent test of that fix, run by a model.

**How it shows.** A region with a disk of 8 MiB took 600 lone server spans a second, with no span flags. Four minutes into a cut it pushed back for its keys, until the heal. No count or call was lost.

**Cause.** Such a server may share its id with a client in another region, so its key is never [thinned](../thinning-keys.md). Losing that key would leave no fragment behind, and so no mark. No fix was tried.

**Tests.** `TestServersWithoutSpanFlagsDoNotShortenTheSpool` in `test/sim`.
