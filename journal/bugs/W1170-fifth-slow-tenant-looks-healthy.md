# W1170: in a window of over two million spans, a service's fifth slow tenant regenerates as healthy

**Status:** open. No fix has been tried.

**Found by** a model-run tester who tried suspected losses on real processes, on 0ab53f81.

**How bad.** A wrong answer with no flag. Plain use is enough, since the design's windows have 30 million spans.

**How it showed.** Six of 30 tenants are ten times slower, with about 1,000 requests each. Four regenerate rightly. The healthy tenants get the slow spans of the other two.

| Tenant | Real p50 and p99, in ms | Regenerated, among 2.5 million spans | Regenerated, among 360,000 |
|---|---|---|---|
| One of four slow ones | 20, 51 | 20, 52 | within 1% |
| The fifth and the sixth | 20, 52 | **2.1**, 32 to 35 | within 1% |
| A healthy one | 2.0, 5 | 2.1, **31 to 34** | within 2% |

**The promise.** `attributes.md` says that in such a window "the regenerated spans of a slow tenant or pod keep their p99". The gate on a cause of 200 spans is 10%, and H6 names only smaller tenants. The manual does say that a key has at most four causes, but not that the fifth then looks healthy.

**Cause, by reading.** `chooseCauses` in `internal/model/values/causes.go` keeps four values of a key (`maxKeyCauses`). Only those get aims in `regen/aims.go`. Once a tree is not timed, nothing else ties a tenant to the duration of an inner span. Nothing records that further values stood out.

**The same cap in small windows.** With 9,000 spans on a cluster, `causes` listed four of the six slow tenants, and did not say that there were more. Jaeger's search by tenant and duration did say that it could not know.

**Runs.** `fifth_slow_tenant_looks_healthy`, with `fit` and `regenerate`. It showed in 4 runs of 4, with three seeds, one of them with five slow tenants. The control and `--slow 4` pass.

**The lead as it was written is mild.** These figures are from one model of 3.6 million spans. The span is an inner server, whose trace takes its time mostly elsewhere.

| Tenants or pods | Worst error of p10 | of p50 | of p99 |
|---|---|---|---|
| One to three that are 2 to 20 times slower, in ten services | 15% | 7% | 1% |
| Twelve, each 1.3 times slower than the last: the four slowest | 7% | 2% | 2% |
| The same: the other eight | 71% | 106% | 314% |
| One that is ten times quicker | 154% | 240% | 454% |

Where the span is its trace's root, all of these were within 2%.

**Tests.** `leads/fifth_slow_tenant_looks_healthy` is expected to fail.
