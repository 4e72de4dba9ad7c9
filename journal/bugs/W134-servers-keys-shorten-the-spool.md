# W134: the keys of servers without span flags still shorten the spool

**Status:** partly fixed. It is left for spans that look like Zipkin's. It is what the fix of [Z8](Z8-spool-lasts-half-its-time.md) left.

**Found by** an independent test of that fix, run by a model.

**How it shows.** A region with a disk of 8 MiB took 600 lone server spans a second, with no span flags. Four minutes into a cut it pushed back for its keys, until the heal. No count or call was lost.

**Cause.** Such a server may share its id with a client in another region, so its key is never [thinned](../thinning-keys.md). Losing that key would leave no fragment behind, and so no mark.

**Fix.** A root server that has an instrumentation scope, and not its trace's id, is taken for OpenTelemetry's, as it already is when keys are shipped. Its key goes at the first step.
If such a span does share a root client's id, a thinned reserve leaves it unjoined, like those of [V9](V9-shared-id-root-not-joined.md). The call still counts once, from its client.

**What is left.** Other roots keep their keys. Thinning those needs a mark for each window with a root client that found no server.

**Tests.** `TestServersOfOlderSDKsDoNotShortenTheSpool`, and expected to fail, `TestServersWithoutSpanFlagsDoNotShortenTheSpool` in `test/sim`.
