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
A spooled model is never rewritten, so those keys cannot go. The simulated region pushes back after 14 minutes of a cut, as with 1672ed94.

[Asks by trace](../one-index.md) gave each of those keys 16 more bits, which brought the push-back sooner. The links now code a process's sign by its rank among the last ones, and a stamp against the one before, which wins most of that back:

| Bytes of links for each lone root server | 1672ed94 | With asks by trace | With the new coding |
|---|---|---|---|
| 600 a second, from one process | 14.4 | 16.1 | 14.6 |
| The same from 20 processes | 14.4 | 16.1 | 15.1 |
| 25 a second, from one process | 14.4 | 16.2 | 15.1 |
| The same from 20 processes | 14.4 | 16.2 | 15.7 |

The stamps' part is 0.4 bytes at 600 a second, and nothing at 25. The links of the reference workload at 10,000 spans/s grew by 0.4%, and shrank by 3% if no span has flags.

We thought at first that the third step would cover these too, and the test showed that it cannot. Keeping such a key in the span index instead would bring back F6's fourth case for good, with no cut and no mark.
To ship it only once the link is back needs asks that come after their model, and the center takes a window's ask to be final.

**Tests.** `TestServersOfOlderSDKsDoNotShortenTheSpool` and `TestZipkinsRootsDoNotShortenTheSpool` in `test/sim`, and `TestACallBetweenRootsIsJoinedOrMarkedWhenKeysAreThinned` in `internal/center/query`. `TestTheKeysOfRootServersAreSmall` in `internal/model/stitch` bounds the bytes.
Expected to fail: `TestServersWithoutSpanFlagsDoNotShortenTheSpool` in `test/sim`.
