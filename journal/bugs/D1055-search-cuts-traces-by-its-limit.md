# D1055: a search cuts traces at about 200 kB, where the manual's limit is 2 MiB

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**Runs.** `search_cuts_traces_by_its_limit`. Plain use.

**How it showed.** Twenty traces of 1,501 spans take 273 kB each. With `limit=5` they come whole. With the default limit each is listed with one span, and a TraceQL search that all match finds 1. The answers do say "too large".
`answer` in `edge/supply/tasks.go` shares 4 MiB among a fetch's traces, and none is fetched again. `fitting` drops a piece whole, so a trace that came in one request loses all of it.

**Tests.** `queries/search_cuts_traces_by_its_limit` is expected to fail.
