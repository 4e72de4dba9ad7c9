# Testing the graph against what happened

The graph's earlier property test counted spans by a copy of the product's rules, so it showed that cuts changed nothing, and not that the rules were right.
`TestEachCallAndRequestCountsOnceHoweverItIsTracedAndCut` in `internal/center` draws calls and requests first. Each rendering then makes the spans of one instrumentation, and the truth is never read from them.
It cuts them by region and window, and compares `edges`, the requests served, PromQL and Jaeger. It does not yet fold rows, restart the center or make sums again.

Most wrong answers had one cause: a rule asked whether a span was under another, and not whether it traced the same call. That often takes times or attributes, which only a shard has.
So a shard records a finding in the hidden dimension `tracefold.nested`, and `model/call` alone says what follows from it. A finding travels in the row, so pieces, flat cells, joins and searches all get it with no new format.
The price is that a finding about two spans needs both in one batch ([W31](bugs/W31-layers-in-different-pieces.md)).

Renderings are written by a model from the conventions. The public captures caught a mistake that none of them had ([W3](bugs/W3-requests-vanish-as-nested.md)).

## Restarts, rules and folding

`TestEachCallCountsOnceThroughRestartsAndNewSums`, `TestARuleReadsEachCallOnce` and `TestEachCallOfFoldedRowsCountsOnceOrIsFlagged` put the same renderings through more. Rules are compared only where no span is late.
Folding found three wrong answers with no flag: a folded caller lost the service at its address, a folded namesake had no namespace, and the evidence for a process without consumer spans was split among its rows.

## How often the graph is marked

Each public capture was replayed in 30 s into one edge with windows of 3 s. We asked `edges?peers=true` for every window with calls, once whole and once for each caller. No answer was flagged as coarsened.

| Capture | Marked in c298602d | Marked now |
|---|---|---|
| astronomy-shop | 0 of 73 | 2 of 70 |
| hotel-reservation | 0 of 18 | 0 of 18 |
| trainticket | 0 of 148 | 0 of 145 |
| zipkin-production | 0 of 23 | 0 of 26 |

The numbers of answers differ because windows fall differently in each replay. The two marks are for four failed calls of the shop's proxy that name no peer. They now count for `frontend`, as a guess.
