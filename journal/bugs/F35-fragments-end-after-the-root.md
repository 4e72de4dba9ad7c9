# F35: too many of a fragment's spans ended after the root

**Status:** fixed. The figures here were measured on b28d206d.

**Found by** twelve fresh seeds of `tracefold fidelity --workload messy --regions 2 --rate 70000 --services 400 --no-profiles`. Two missed the gate of 5 points on slow spans that end after the root, with no flag.

We listed the worst operation's spans, real and regenerated, by where their traces were cut. In both runs the uncut traces were right.

| Seed | Cause | Fix | Points before | With the first fix | With both |
|---|---|---|---|---|---|
| 44408 | A late server's client was in a dealt tree, so the client's place was a guess. A server that had ended after the root was moved there, but one that had ended before it was never moved back. 75% ended after it, against a real 59% | Both are moved, which gives 58% | 5.83 | 2.59 | Not run |
| 44407 | A fragment with a consumer was dealt, so its spans' durations were drawn apart from its top's skew and start. Of 76 slow spans 39 ended after the root, against a real 29 of 74 | Such a fragment is timed, which gives 29 of 72 | 5.39 | 5.39 | 2.03 |

**Wrong at first.** Both runs had too many spans after the root, so we expected the first fix to mend both.

**Cost.** The model of seed 44407 took 9.7 MB before and after. These fragments share the bound on timed trees that skewed and cut ones have.

**Tests.** `TestAFragmentThatEndedBeforeAnUntimedRootStaysBeforeIt` and `TestAFragmentsConsumerKeepsItsOwnWait` in `internal/model/regen`.
