# Coarsening

## The problem

The model must fit half the link whatever is sent, lose things in a stated order, and flag exactly
those services that lost something. Ranges are merged on different nodes, there is one round of offers, and
the usual case, in which everything fits, must not pay for the rare one.

## Choices (3f47173)

- **One cap for all.** The plan searches for the most bytes that any one service may take, and moves the larger
  ones down the ladder. A single offender is then the only one touched. With one stretch of ladder, the busiest
  services would reach 40% errors while small ones kept everything, so all must reach the end of a stretch before
  any loses names, and all must lose names before any passes the declared error.
- **Estimates, then a check.** Encoding every rung in advance would multiply the cost of a seal. A range encodes
  its trees once, and estimates the other rungs from the shapes' counts. If it then takes a quarter more than it
  offered, its coarsened services go a rung further. Flags come from what was done, not from what was planned.
- **Flat rows are merged by Assemble.** An operation appears in the trees of many ranges, and at the bottom of the ladder
  a histogram for each would be most of the model.
- **Flat rows still give trees.** Each span's children follow from its rank by arithmetic, so there is no state,
  and any tree can be looked up. The price is that cycles of calls must be cut.

## Measured

One reference minute with profiles, three shards, seed 1, at 178c3a4. The file holds all names and symbols.

| Link, Mbit/s | Budget, MB | File, MB | Services without bands | without rare shapes | with wide buckets | Worst error | Encode and assemble, CPU-s |
|---|---|---|---|---|---|---|---|
| 20 | 75 | 36.9 | 0 | 0 | 0 | 1.1% | 0.5 |
| 10 | 37.5 | 33.8 | 18 | 15 | 6 | 4.4% | 8.6 |
| 5 | 18.75 | 17.7 | 357 | 237 | 277 | 4.4% | 8.3 |
| 2 | 7.5 | 7.49 | 886 | 989 | 1,300 | 4.4% | 8.3 |
| 1 | 3.75 | 3.62 | (no trees) | 1,994 | 2,100 | 4.4% | 7.4 |
| 0.3 | 1.12 | 1.01 | (no trees) | 1,998 | 2,100 | 19% | 7.2 |

The estimates were first guesses, and I expected to tune them. They landed within 10% under the budget at every rate,
so I left them.

## Planning for the link (1725aa9)

The plan counted the stored file, because either end can lose the link's cache of names and symbols. But they are more than half of the file, and
a lost cache costs one window. So at 5 Mbit/s the reference workload had 1,535 services flagged while it used 10 of its 18.75 MB,
at 1 Mbit/s four services lost their names, and at ten times the span rate 22 services were flagged at 55 of 75 MB.

| Option | |
|---|---|
| Charge a fixed share of the names | Simple, but a region whose names keep changing would overrun the link for ever |
| Have each range compare with the last window's names | Ranges move between nodes, so the last model would have to go to all of them |
| Diff each model, and merge again if it is too large | Exact, but a slow link would pay for two merges in most windows |
| **Measure the last windows' share, and check** | Chosen. The others were not built |

The leader diffs each model that is larger than the soft budget, and the next plan expects the same share to be cached, at most 95%. A first window pays for its
names out of the half of the link that the budget leaves: at 1 Mbit/s it took 4.3 MB, and the second 3.7 of 3.75. Only if a model would take
more than the whole link is it merged once more. My first version shrank the budget until the model fitted. On a link too slow for the counts alone,
that would have been a dozen merges for each window.

With that the reference workload is unflagged down to 5 Mbit/s and at ten times the rate, and keeps every name at 1 Mbit/s. It costs the leader
one model of memory, and a diff when the link is short. More stays in the file, so the center's disk fills as fast at 5 Mbit/s as at 20.

## Who pays for a tree (4e79d37)

A tree counted against the service that starts it, so one in the middle that made every tree a new shape got its callers coarsened. Charging each tree
to the service with the most spans would split every group, and cost bytes when nothing is short. Instead a group that is built anyway
says which service's subtree made each of its single shapes new. If one service made three quarters, and at least 256, it is charged for the group. When it
is coarsened, only the trees that reach it are. Likewise, a trace past the byte cap flags the service that has most of its spans.

With the workload changed so that an ordinary service calls each offender, the four offenders together at the full rate flagged only the one with the names and the
one with the keys, at 16 MB on the link, and the giant trace flagged none. The other services passed every gate. That is far from the budget, so the charging
above is shown only by a unit test.

## Known weaknesses

- An offender that is called from very many entries, under 256 times from each, is still charged to its callers. So is one that fills a shard's memory.
- Under one cap, a very large service passes through several steps while others have taken none.
- A new leader knows no last model, and takes 95% to be cached for its first two windows.
