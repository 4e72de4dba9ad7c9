# E9+: one edge's missing dropped key erases unrelated detail

**Status:** partly fixed: a route or a peer is still lost if no attribute that is kept states it word for word. It is what the fix of [E9](E9-dropped-key-blanks-dimensions.md) left. It was also reported as E15+.

**Found by** a model's reading of the code and the documents.

**How it showed.** While one edge lacked a dropped key, the shipper erased every route or peer that the key might have fed, and all traits. That was marked.

**Cause.** A model does not record which attribute fed each dimension.

**Fix.** Every edge now drops the whole region's keys at intake, and looks for changes each second (`edge/dropkeys.go`). The shipper erases a dimension only in a service that had the key, so it finds nothing to erase.
On three real edges, of which one dropped `url.path` and `url.full`, spans that came to another lost their route before, and keep it now.

**Wrong at first.** We had turned that down, as each segment's record promises for its whole life which keys it lacks, and a change that is out of step with the requests in progress would ship a dropped key.
But the promise need not change. A segment still vouches only for its own edge's keys, and the shipper still checks every model. So a mistake here costs detail, and ships nothing.

**Cost.** What an edge takes while any other drops a key lacks it for good, in the ring too, even if the key is allowed again before the model is shipped.

**The second fix,** for profiles and for the windows that were open or spooled when a key was first dropped.

- A model now says for each service which labels gave its profiles their versions, and `model.Without` erases versions only if one of those is dropped. The label travels beside the profile's record in its frame.
  We first meant to put it into the record. But a request's digest hashes the record, so a profile that was resent across the upgrade would have needed one more former digest.
- A dimension's value stays if every span of every row that has it also states it under a kept key that may feed that dimension. The model's attributes show that, so it needs no new bytes, and works on earlier models too.

Profiles still lose their operations if any label that names one is dropped. That is no needless loss, as intake does the same on every edge.

**What is left.** A route that was folded from a path, or a peer that was cut out of a URL, is stated by no attribute, so it goes if the service has any dropped key that may feed it. So do all such values of a service that gave up its attributes.

| Way | Why not |
|---|---|
| Keep a value if its rows lack the dropped key | Not built. It rests on an absence, and a table of attributes may lack a key that a span had: a span keeps only so many attributes, and its row is derived before that. A mistake would ship a dropped value |
| Record each dimension's source in its row | Not built. Rows that differ only in their source are one row, from the encoder's dictionary to the model. They would have to be kept apart, which adds rows and shapes to every model for the sake of a few windows |

**Tests.** `TestAKeyThatOnlyAnotherEdgeDropsCostsNoRoute` in `test` and `TestAnEdgeThatLacksADroppedKeyCostsNoOtherDetail` in `test/sim` failed before. `TestADroppedKeyLeavesTheValuesThatOtherKeysState` and `TestAProfileLosesItsVersionOnlyWithItsOwnLabel` in `internal/model` have the rules.
Expected to fail: `TestADroppedKeyLeavesARouteThatWasFoldedFromAnotherKey`.
