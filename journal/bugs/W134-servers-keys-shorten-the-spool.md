# W134: the keys of servers without span flags still shorten the spool

**Status:** partly fixed. It is left for root servers whose keys are in the models. It is what the fix of [Z8](Z8-spool-lasts-half-its-time.md) left.

**Found by** an independent test of that fix, run by a model.

**How it shows.** A region with a disk of 8 MiB took 600 lone server spans a second, with no span flags. Four minutes into a cut it pushed back for its keys, until the heal. No count or call was lost.

**Cause.** Such a server may share its id with a client in another region, so its key was never [thinned](../thinning-keys.md). Losing that key would leave no fragment behind, and so no mark.

**Fix.** A root server that has an instrumentation scope, and not its trace's id, is taken for OpenTelemetry's, as it already is when keys are shipped. Its key goes at the first step.
If such a span does share a root client's id, a thinned span index leaves it unjoined, like those of [V9](V9-shared-id-root-not-joined.md). The call still counts once, from its client.

The keys of the other root servers, among them every true root of Zipkin's tracers, go at a third and last step. An answer says that they went. The center then marks the windows of the clients that sought a server with their id,
in their own region and in the one that answered. The step comes only where the region would otherwise refuse spans, or drop whole span indexes.

**What is left.** A root server with tags, no scope, no span flags and another id than its trace ships its key in its model, to find a client that did not tell it its parent ([F6](F6-shared-ids.md)).
A spooled model is never rewritten, so those keys cannot go. The simulated region pushes back after 13 minutes of a cut.

We thought at first that the third step would cover these too, and the test showed that it cannot. Keeping such a key in the span index instead would bring back F6's fourth case for good, with no cut and no mark.
To ship it only once the link is back needs asks that come after their model, and the center takes a window's ask to be final.

**Tests.** `TestServersOfOlderSDKsDoNotShortenTheSpool` and `TestZipkinsRootsDoNotShortenTheSpool` in `test/sim`, and `TestACallBetweenRootsIsJoinedOrMarkedWhenKeysAreThinned` in `internal/center/query`.
Expected to fail: `TestServersWithoutSpanFlagsDoNotShortenTheSpool` in `test/sim`.
