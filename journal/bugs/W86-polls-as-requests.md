# W86: empty polls are requests in some answers only

**Status:** partly fixed.

**Found by** an independent test of the clients, run by a model.

**How it shows.** `receive` spans of the kind consumer state no count. `operations` has 20 requests, and the timeline had 100. Export and searches found polls as slow requests.

**Cause.** Only the sums knew that the service has other consumer spans.

**Fix.** Each shard remembers that too, and marks such polls as empty in the model. A shard knows less than the center, as after a restart, so the other answers now take the center's verdict as well:

| Answer | How |
|---|---|
| Timelines | The sums take those polls out of the window's requests. Nothing says in which ticks they were, so any requests that remain have `no_detail`. The timeline of all spans keeps its ticks |
| Searches and exports of regenerated traces | A root `receive` span is no request if its model's sums have no request of its operation, dimensions and status |
| Searches of real traces | A root `receive` span is judged by what the center remembers of its service |

**Cost.** A search for requests that meets such a span reads its service's rows in that model's sums, once. That was not measured.

**What is left.** The sums add up polls and the `receive` spans that count as messages under one key, so a regenerated poll beside those still passes. Real traces are judged by today's memory, and not by that of their time.
Timelines that earlier releases stored stay as they are.

**Tests.** The tests of empty polls in `internal/center/findings_test.go` and `internal/center/archive`. `TestEmptyPollsAreNoRequestsInAnExportBesideReceiveSpansThatCount` is expected to fail.
