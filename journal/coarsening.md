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

## Known weaknesses

- At 10 Mbit/s the model is flagged although, with the center's cache of symbols, only about 20 MB would cross
  the link. The plan counts the stored file, because either end can lose that cache.
- A tree counts against the service that starts it. A service in the middle that makes every tree a new shape gets
  its callers flagged. It takes more than half the link to get there: 75 MB at the default.
- Under one cap, a very large service passes through several steps while others have taken none.
