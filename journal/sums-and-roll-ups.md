# What dashboards read

## The problem

One service over an hour of 12 regions must take 300 ms with 50 operators. That is 720 models, and a model is ordered by call tree: finding one
service's sums means decoding all of it, which takes about a second.

## Decisions

- **Sums are written once, at apply**, with one block for each service and table. They are filed under the spans' own windows, so a late model adds a
  piece to an old range and nothing is rewritten.
- **A roll-up records the last model that it includes.** A query adds the later ones itself. So swapping a roll-up in is one transaction, and needs no
  lock against deliveries.
- **An old roll-up is redone more rarely**: after 8 more pieces, or a quarter of its age in windows. By our estimate a fixed threshold would rewrite 10 GB
  every 8 minutes if senders' clocks were scattered over a day.
- **Models are read piecemeal** (7bbe7ed). The first version loaded whole files, which for a profile of that hour is 19 GB.

## Size: a wrong guess

We expected 2 to 3 MB for a region's minute. At 100,000 spans/s it is 7.0 MB:

| Table | Rows | Buckets | Stored, MB | With zstd, MB |
|---|---|---|---|---|
| Totals | 14,489 | 945,000 | 1.30 | 1.30 |
| Operations | 119,165 | 1,717,000 | 3.76, from 9.36 | 3.75 |
| Calls, and the same again as callers | 12,970 | 530,000 | 0.93 each | 0.89 |

It is nearly all histograms, which do not compress, so only the operations' names are worth zstd. A 10-minute roll-up takes 13 MB. Keeping roll-ups after
their minutes are gone would stretch a small disk about fivefold. We did not build that: a window would then be expired for some ranges and not for others.

## Speed

50 operators with no pause, on 4 cores. CPU milliseconds a query, and in brackets the p99:

| Query | Merging sparse histograms (32e1d43) | Arrays, and shared answers (5a78afc) |
|---|---|---|
| Operations, the busiest service | 26.6 (1,471) | 1.6 (65) |
| Operations, a random service | 18.7 (411) | 14.0 (556) |
| Series by operation, the busiest | 78.6 (1,687) | 3.0 (436) |
| Series by operation, a random one | 58.9 (2,184) | 67.4 (1,737) |
| Series by region, a random one | 29.4 (784) | 30.9 (964) |
| Totals of all 2,100 services, alone | 6.8 s | 2.5 s |

Sharing does most of the good, and arrays help only where many rows meet in one point. An answer's key is the list of immutable files and windows that it
reads, so nothing ever has to be invalidated. A series by window cannot use roll-ups, and about 40% of the time in queries goes to fetching blocks. Keeping
each minute's totals inside the roll-up is the next thing to try.

These runs kept the files in memory, reused each minute's sums for all 12 regions, and stored no models, to make setting up quick. The models were of a
fifth of the reference rate, with 119,000 rows a minute, since fitting 62 at the full rate took too long on the shared machine.

Sharing merged profiles and searches in the same way (41db588) took the busiest service's p99 from 841 to 13 ms, and from 2,309 to 32 ms, over 4 minutes
of 12 regions on 8 cores. It does nothing for a question that nobody has asked yet. There a search spends 70% of its time decoding trees.

Apply first decoded every tree twice, for sums and for edges. One pass (82a42ab) took it from 1.9 s to 1.1 s on two cores.
