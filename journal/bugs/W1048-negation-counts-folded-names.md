# W1048: a filter that rules out some names counts them all once they are folded, in TraceQL and in PromQL

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** With 70,000 names like `GET /users/17`, `name !~ "GET /users/[0-9]+"` counts 70,100 for 100, and so does `span_name!~`. `name =~ ... || status = error` counts none for 70,000. None has a mark, though `=~` alone has one.
It breaks "Counts are exact unless the answer says otherwise". `noteNames` in `center/query/folds.go` marks an answer only if a test of the name alone rejects the folded row, and never if it takes it.

**Tests.** `queries/negation_counts_folded_names` is expected to fail.
