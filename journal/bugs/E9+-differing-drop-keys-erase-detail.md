# E9+: one edge's missing dropped key erases unrelated detail

**Status:** partly fixed: routes, peers and traits are kept, but profiles still lose their versions and operations. It is what the fix of [E9](E9-dropped-key-blanks-dimensions.md) left. It was also reported as E15+.

**Found by** a model's reading of the code and the documents.

**How it showed.** While one edge lacked a dropped key, the shipper erased every route or peer that the key might have fed, and all traits. That was marked.

**Cause.** A model does not record which attribute fed each dimension.

**Fix.** Every edge now drops the whole region's keys at intake, and looks for changes each second (`edge/dropkeys.go`). The shipper erases a dimension only in a service that had the key, so it finds nothing to erase.
On three real edges, of which one dropped `url.path` and `url.full`, spans that came to another lost their route before, and keep it now.

**Wrong at first.** We had turned that down, as each segment's record promises for its whole life which keys it lacks, and a change that is out of step with the requests in progress would ship a dropped key.
But the promise need not change. A segment still vouches only for its own edge's keys, and the shipper still checks every model. So a mistake here costs detail, and ships nothing.

**Cost.** What an edge takes while any other drops a key lacks it for good, in the ring too, even if the key is allowed again before the model is shipped.

**What is left.** A model does not say which label gave a profile its version or its operations, so the check erases those if such a label is dropped by only some edges. It also erases dimensions in a service that gave up its attributes,
and in the windows that were open or spooled when the first edge began to drop the key.

**What that waits for.** The fix is for a model to record which attributes fed each dimension of a service, and which label gave a profile its version, so that `model.Without` erases only those. That is a new layout of chunks and models.
It waits for the port of b28d206d's [shared values](../unreleased-work.md), which changes both layouts and removes traits. That commit does not record the sources either, so they must be added then.

**Tests.** `TestAKeyThatOnlyAnotherEdgeDropsCostsNoRoute` in `test` failed before. Expected to fail: `TestAnEdgeThatLacksADroppedKeyCostsNoOtherDetail` in `test/sim`.
