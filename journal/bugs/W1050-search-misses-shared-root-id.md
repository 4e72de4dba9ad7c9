# W1050: `{A} >> {B}` misses a trace whose root client shares its id with a server in another region, as in Zipkin

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** The answer is empty and `complete`, and `{B} << {A}` finds the trace. `search.md` promises such matches "even in another region".
That server has no parent id, so `Trace.Broken` is false, and `decide` in `edge/supply/search.go` never passes it on.

**Tests.** `queries/search_misses_shared_root_id` is expected to fail.
