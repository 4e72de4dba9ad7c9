# H9: a burst is smeared over its window

**Status:** fixed.

**Found by** a model, in the review that made the list of known bugs.

**How it showed.** All failures were in a window's first 20 s, and a search of its last 30 s found 200 of them. A chart drew that outage as 60 s at 33%.

**Cause.** A model kept only each span's window, and a regenerated trace was put anywhere in it.

**The first fix only warned.** A search or an export said so if its range cut a window among that window's spans. For that a model keeps the first and the last end in each window.

**Fix.** Version 5 of the model has each service's exact counts for every 5 s, and each tree's time to 2.5 s. [Time within a window](../time-within-a-window.md) has the options, the costs and what failed.

- The center adds the counts up in table 9 of the sums, which has one row for each service and window, for its requests and for its other spans. A row for each 5 s was tried first, and was too large.
  The table is 236 kB of a sums file of 76.8 MB, for the reference workload at 100,000 spans/s. The route `timeline` and the UI's charts read it. Windows of earlier releases come whole there, and say so.
- PromQL is unchanged, since it documents that a time shows its window.
- A search leaves out the traces that are surely over 5 s from its range. It first makes the search of whole windows that many operators share, and searches again only if that found such a trace.
  It warns only of traces that may lie outside the range.

**Tests.** `TestABurstRegeneratesWhereItWas` and `TestABurstOfLateSpansRegeneratesWhereItWas` in `internal/model/regen` fail on 732badbd, where a burst from 13 s to 33 s regenerates from 0 s to 60 s.
`internal/model/timeline_test.go` checks the counts for flat, plain and coarsened services, late and early spans, and windows from 1.5 s to an hour.
`TestASearchOfPartOfAWindowKeepsToIt` and `timeline_test.go` in `internal/center` check the answers. Every run of `tracefold fidelity` has the gate on bursts.
