# Traits: a tree keeps its tenant

Releases 732badbd to 1672ed94 had this design. [Shared values](shared-values.md) replaced it.

## The problem

[Trading cards](agreement.md) made a small model's spans agree, at 13 µs a span. In a busy window a span had its parent's tenant 37% of the time. The design that was left was to keep the shared values with each tree.

## Why that alone is not enough

If a span simply took its tree's tenant, counts would stay exact only where the tenant is counted alone and is no cause. We measured how often that is, on the incident workload with 200 services:

| Share of spans whose factor | Tenant | Resource |
|---|---|---|
| has quotas by duration | 89% | 50% |
| and that are not in its largest pile | 8.5% | 19% |

The tenant's factor also had 3.1 columns on average. So the simple design would have covered a tenth of the spans. And wherever there are quotas, a span can have its true value only if it is dealt about its true duration.

## The design

1. A shard learns which keys go with the trace (`trait/learner.go`), and logs where their values and the resource change on the way down each piece.
2. The model keeps those as 32-bit hashes. It also keeps each span's *grade*, its duration to 9%, unless all spans of each path have the same traits.
3. When the center applies a model, it gives each place of each class a card that has its span's traits and fits its band. The guide keeps that.
4. Regeneration deals each span a duration of its grade, and reads its card.

Traits are only wishes. Step 3 permutes the cards that the rows have, so a wrong, missing or colliding trait can change no count, combination or quota, and search is as it was.

| Turned down, by reasoning | Why |
|---|---|
| Matching at query time | Any one trace needs every group that has its classes, which for a busy row is the whole model |
| Matching at the center with no traits | It costs the same there, and tops out at the 93% of small models. Pieces in other regions would still disagree |
| The tenant as part of a group's key | Nearly every tree would be alone in its group |
| Every value of every span, with the tree | About 34 MB more for the reference minute |
| Traits without grades | Most spans in a minor pile would lose their value, and take it from another: about 92% and 82% |

## What it gave

| Incident workload | Tenant | Pod |
|---|---|---|
| 600,000 spans, before | 37% | 65% |
| With traits and grades | 97.3% | 96.4% |
| 90,000 spans: repair pays a toll for taking a span out of its grade | 98.3% | 99.2% |
| It counts the descendants of twins too | 99.8% | 99.9% |
| The trades for spans after the root are free again, as they are now | 99.3% | 99.7% |

With the toll on those last trades, a test's run missed its gate at 5.8 points. It had 3.9 without. [Stands](bugs/H6-timing-gates.md) then mended its cause.

Grades also help timing. On fleet (seed 91102, 8,000 spans/s), children outside their parent went from 0.29 points off to 0.08, and the critical path's distance from 0.013 to 0.006.
The classifier's area under the curve fell from 0.93 to 0.70 there, and to 0.62 on messy.

## What it costs

| A reference minute of 30 million spans | Before, as documented | With traits |
|---|---|---|
| On the link, from the second window on | 26 MB | 47 MB |
| As a file, in the spool | 44 MB | 65 MB |
| CPU for the center's sums and guide | 15 s | 42 s, at a load average of over 200 |

Side by side in `BenchmarkMinute` at 100,000 spans/s, a model and its guide went from 126 MB to 151, and applying it from 18 CPU-seconds to 27. The edges' CPU and the center's memory were not measured.

The table is from before stands, which add 1% on most workloads and 5% on messy. After a cut, the link gains 103 MB a minute on its backlog where it gained 124, so a cut of an hour drains in 27 minutes and not 13. The same spool holds two thirds as many minutes.

Traits take only the room that the plan leaves under the cap of 75 MB, and neither threshold moved. At first their loss was not flagged, since a region on a slow link would then gain a flag on most services. [H2](bugs/H2-traces-mix-tenants.md) has why it now is, and when an offender gives way to them.
