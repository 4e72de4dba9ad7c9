# Making a trace's spans agree on their tenant

## The problem

[Dealing by place](values-by-row.md#dealing-by-place-and-what-it-cost) is exact, and gives an id one trace. But a span had its parent's tenant 37% of the time, where `2a0b32d` had 91% and the truth is 100%.
Anybody who opens a waterfall sees that. **This mended it for models of up to 65,536 spans.** [Traits](traits.md) later did for all.

## The counts already know the answer

Shapes are exact, so the real assignment fits every row's counts. Rare rows give it away: if a tree has spans in three rows of five spans each, and only one tenant is in all three, that is its tenant.
So the center deals every tree, and then lets the spans of each class trade cards, one column after another:

1. The trees whose smallest class is smallest go first.
2. A tree takes the value that is likeliest, given what its classes have left, for all the spans that can have it.
3. The other spans wait for the next round, so that they take no other tree's cards.
4. Spans that agreed trade the next column only among cards with the same value. So combinations stay whole.

A card goes only where its pile has a quota left in that band, so a cause keeps its latency.

| Incident workload | Tenant | Platform | Pod |
|---|---|---|---|
| 240,000 spans: by place, trading within a block | 28% | 44% | 52% |
| All at once; a span keeps its pile | 74% | 77% | 86% |
| The same, ignoring piles, which is not allowed | 88% | 88% | 99% |
| **A span may take any pile with a quota; the tenant is traded before the pod** | 95% | 92% | 91% |
| 60,000 spans, as it is now, with 30 and with 200 services | 94%, 93% | 91%, 90% | 86%, 85% |
| 600,000 spans, which is past the limit | 37% | 49% | 65% |

Two other orders of trees changed it by under a point. The first version served like trees in their order, which is that of duration. A slow tenant then got the fastest spans of each band, and a test of causes caught it.

The model does not say which keys really go with a trace, so all do. A key such as a pool's load therefore agrees more often than it really did.

## Why only small models

It took 13 µs a span on a machine at a load average of 77, of which 9 for trading, and any one trace needs all of it. The limit keeps that under a second for the first search in a model; the last million spans' cards are then kept.
A reference minute would take minutes.

| For large models, by reasoning | Why not |
|---|---|
| Do it when the model is applied, and store the cards | That time at each apply, and several times the model's bytes |
| Trade within larger pieces | [Whole groups give 42%](owners-speed.md#not-mended-the-spans-of-a-trace-disagree-on-the-tenant). The gain comes from rare rows, whose spans lie in many groups |
| Keep the shared values with each tree, and the rows' counts too | 1.4 MB more. It is exact only where the key is counted alone and is no cause, and real traffic has few combinations, which are kept whole |
| Keep them only with the tree | The center must then count every row's tenants when it applies a model, and coarsened trees would lose values. It has the same exceptions. **It is still the only way that we see for large models** |
