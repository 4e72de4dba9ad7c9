# Exact counts of what was sent and received

## The problem

The service graph gave one number for how many calls really happened. Spans often cannot tell that: a retry under a wrapper has the same spans as two layers of one call.
Fifteen open bugs had this one cause. Each new rule had bought one case and sold another, and the fixes of [W194](bugs/W194-failure-above-its-request.md) and [W200](bugs/W200-estimates-double-calls-to-a-sampled-server.md) had to be undone.

## Options

| Option | Result |
|---|---|
| Replace the number by two counts of spans, and derive one number from those | A prototype on whole traces was right in 88 of the 143 test instrumentations, where the number is right in 138. Not built |
| Count what is sent for the service that answered it | Not built. It puts both ends on one edge even for an address. But it depends on children, so a callee that samples more moves calls between edges, which is [W201](bugs/W201-estimates-put-half-sampled-calls-on-another-edge.md) |
| Count every client span, with no `nested` | Not built. It needs no join at all, but every RPC over HTTP would be sent twice |
| **Two exact counts beside the number, and a doubt where they do not bear it out** | Chosen. [The manual](../docs/reference/promql.md#sent-and-received) defines them |

## How it is built

The edge and the model are unchanged. The center labels each path of a model from rows alone, ignoring the shard's findings (`model/call/exact.go`), and files the spans in two more tables of the sums.
A fragment is labelled as if its parent will never come. An anchor says what its children have above them, so a join needs one kind of correction, which moves a span from one label to another (`center/sums/relabel.go`).

- **Tables of their own.** Six readers of the table of calls would each have had to skip new rows, and every query of the graph would have read them.
- **A peer is stored as a host,** and readers decide whether it is a service. So the counts depend on nothing that the center remembered, and sums that are made again have the same rows. The price is that a service which has been gone for a day shows as a host.
- **Rows without calls are a second list in `edges`.** A client that names an address sends on an edge that has no calls. Programs that divide failures by calls, or count rows, would have broken.
- **Old windows.** A file of an earlier release has no such tables. A roll-up or merged file of one has a row that says so, or it would pass for a time in which nothing was sent.

## The doubts

The first idea was to compare the number with what was sent and with what was received. That marks ordinary edges, for two reasons: a client and its server end in different windows, and a client may name an address.
So each count is held against the part of the number that comes from the same spans. For that, the tables also say how many of the spans sent to each name the number has on any edge.

| Tried | Result |
|---|---|
| A doubt whenever spans that name nobody are fewer in the number than were sent | It marked `datamgmt` in the Zipkin capture, and would mark any wrapper that states no peer. Taken out, which leaves one cut instrumentation wrong with no mark ([W31](bugs/W31-layers-in-different-pieces.md)) |
| Taking every client that is in no call for a doubt | 36 of `datamgmt`'s 37 were in none. A client that its own service answers now counts as explained |
| Comparing servers with clients within the range, with a tenth to spare | One window of the shop capture had 98 servers for 87 clients, though all three windows together had no doubt. The wider range, with a window on each side, must now show it too |
| Comparing the range's servers with the wider range's clients | It hid even a doubled edge in a range of one or two windows ([W351](bugs/W351-steady-retries-unmarked.md)) |
| Comparing the greatest sampling weight at each end | It marked 6 to 12 rows of a window of the fleet workload, whose traces each have one rate ([W350](bugs/W350-sampled-apart-on-ordinary-edges.md)). Now each server is compared with its own parent |
| Judging each region as far as it had joined its calls | For a moment the callee's region has a call that the caller's lacks. A test saw a false doubt in 3 of 40 runs. Now all regions are judged up to one time |
| Reading the evidence as three queries of series | 389 and 422 ms for the whole graph of one region's minute, where the graph itself takes about 90 |
| One pass over each table's rows, straight into their edges | 122 to 136 ms. It runs beside the query in PromQL, and the verdict is cached |

## What it gives

| Input | Result |
|---|---|
| The test instrumentations, under four cuts, and under two with each end sampled differently | The counts, failures and estimates equal a count of the spans, in `edges` and in PromQL |
| Those whose number of calls is wrong under some cut | All are marked but three: equal ids, an SDK beside its request, and an SDK that fetches a token from its own peer |
| Those whose number is right | 36 have a doubt, as retries under a wrapper do. `rightButDoubted` in `internal/center/doubts_test.go` lists them, and no other may have one |
| The four public captures, in two regions, with one span in ten late | 1 of 135 edges has a doubt. `bouncer` has two client spans and `pusher` ten servers under them. The counts are exact, but for two spans that a service sent to itself with shared ids, which are flagged and count as nested |
| The reference workload, at 30,000 spans/s | No edge has a doubt |
| The fleet workload, with 300 services in two regions | None of 10,269 rows has a doubt, in the whole run or in any window |

## Cost

One region's minute of the reference workload at 30,000 spans/s, with 12 regions (`go test ./internal/center/sums -run '^$' -bench Minute -rate 30000 -cpu 4`). Three alternating runs on a busy machine. The later build also had other changes to the model.

| | Before | After |
|---|---|---|
| The sums' tables | 11.1 MB | 14.2 MB |
| Their lists of cut calls | 67.7 MB | 70.4 MB |
| CPU to make them | 13.5 to 13.7 s | 12.7 to 13.4 s |
| The whole graph's number | 90 to 101 ms | 84 to 146 ms |
| Both exact counts of the whole graph | | 179 to 294 ms |

On running clusters, with the fleet workload of 300 services in two regions and about 10,000 rows, the center had two threads on an overloaded machine. Each query was of a new range of 80 to 100 s.

| | 1672ed94 | With the exact counts |
|---|---|---|
| `edges` of the whole graph | 406 to 635 ms, 1.2 MB | 884 to 1,217 ms, 1.8 MB |
| `edges` of one service | 6 to 10 ms | 10 to 15 ms |
| The whole graph's rate in PromQL, which also judges doubts | 99 to 173 ms | 158 to 325 ms |

Reading the exact counts beside the number in `edges`, and not after it, took 936 to 2,185 ms there, so it was not kept.

## What was not deleted

We expected the exact counts to make some guesses needless. But the number must stay right wherever it was, and each guess is there for an instrumentation that needs it. So none could go while the number keeps its names.
One correction was added, for [W203](bugs/W203-calls-under-a-stream.md).

## Tests that changed

The tests of W200, W201, W80, W81 and F21, and the instrumentations of W194, W195 and part of W31 and W202, were expected to fail on the number. They now want the exact counts and the doubt. Each bug's file names its test.
