# Late children

## The problem

A child that came after its parent was fitted described that parent by a claim, and any tree that fitted was taken. That was sound while trees of one shape were all alike. They now keep their own traits and times, so the child got another tenant's request, stuck out of it, or closed a cycle.

## Joining by key

Every span already has a key in its model's reserve. So a fragment with a claim now ships its parent's key too, the center asks with it, and regeneration prefers the answer.

We kept the claims, for the sums. They give the parent's row, which is all that counts need, and they still work when the reserve is [thinned](thinning-keys.md) or lost, or the parent was counted flat. Dropping them would save about 19 bytes a fragment, and make calls depend on all three.

## Traits across a cut

The right parent is no help if neither piece keeps its tenant. A shard learns traits from two spans of one trace, and a request whose only child is late, or in another region, never shows it two.

| Way | |
|---|---|
| Every key of a lone span is a trait | A load of single spans would store each one's values twice, and lose all traits for lack of room |
| Guess by a key's name | It fails for every name that we did not think of |
| Remember a sample of traces' values, for their later pieces | Built. It works at any rate, but not in the first window, nor across regions |
| Keep untested keys at possible cuts, within a budget | Built, with 65,536 values for each shard and window |

A digest has the same hash as its pair, so it can be a trait. Those of request ids would cost 4 bytes a trace for values that regenerate as placeholders. So only a key whose values recur in one trace of 32 has them.

## Costs

Bytes on the link, with answers, for a minute of two regions at 10,000 spans/s and 500 services, without profiles. They include the closer test of whether values follow their caller (W21).

| | Before | After |
|---|---|---|
| Reference | 5.32 MB | 5.38 MB |
| Fleet | 5.54 MB | 5.86 MB |
| Messy | 7.28 MB | 7.35 MB |

At 120,000 spans/s in one region, the reference model stayed at 16 MB and the fleet's went from 17 to 18. Generating and fitting them took 5% more CPU, in one run on a busy machine.

These workloads have no claims. By the formats, each fragment with a claim takes 12 more bytes in its model and 12 in an answer.
