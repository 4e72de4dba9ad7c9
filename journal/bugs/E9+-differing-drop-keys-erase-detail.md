# E9+: one edge's missing dropped key erases unrelated detail

**Status:** open. It is what the fix of [E9](E9-dropped-key-blanks-dimensions.md) left. It was also reported as E15+.

**Found by** a model's reading of the code and the documents.

**How it shows.** While one edge lacks a dropped key, the shipper erases every route or peer that the key might have fed, and all traits. That is marked.

**Likely cause.** A model does not record which attribute fed each dimension.

**Considered, and not built.** Every edge could drop the whole region's keys at intake, so that no model needs rewriting. To take those keys once, at its start, would keep a key dropped after it has been removed from each edge in turn. So intake must follow changes, while each segment's record promises for its whole life which keys it lacks. That needs a change of segments that is in step with the requests in progress, and a mistake there ships a dropped key.

**What it waits for.** The fix is for a model to record which attributes fed each dimension of a service, and which label gave a profile its version, so that `model.Without` erases only those. That is a new layout of chunks and models.
It waits for the port of b28d206d's [shared values](../unreleased-work.md), which changes both layouts and removes traits. That commit does not record the sources either, so they must be added then.

**Tests.** `TestAnEdgeThatLacksADroppedKeyCostsNoOtherDetail` in `test/sim`.
