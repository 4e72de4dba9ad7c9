# P5+: two sibling server spans count twice across a cut

**Status:** open. It is what the fix of [P5](P5-two-layers-of-server-spans.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** 50 requests with 10 failures showed as 100 with 20, with no mark.

**Likely cause.** Layers are judged only when the client is in the same batch of the same shard.

**Tests.** `remainders/two_layers_across_a_cut` in `test/cases`.
