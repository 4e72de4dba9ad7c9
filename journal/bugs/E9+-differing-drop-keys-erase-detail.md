# E9+: one edge's missing dropped key erases unrelated detail

**Status:** open. It is what the fix of [E9](E9-dropped-key-blanks-dimensions.md) left. It was also reported as E15+.

**Found by** a model's reading of the code and the documents.

**How it shows.** While one edge lacks a dropped key, the shipper erases every route or peer that the key might have fed, and all traits. That is marked.

**Likely cause.** A model does not record which attribute fed each dimension.

**Tests.** `TestAnEdgeThatLacksADroppedKeyCostsNoOtherDetail` in `test/sim`.
