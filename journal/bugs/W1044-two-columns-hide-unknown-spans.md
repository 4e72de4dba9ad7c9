# W1044: after a dimension is added, a metric that joins it with another field by `||` or `!` is wrong for the time before

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** `{ span.tenant = "acme" || status = error }` counts 3 for 33, and `{ !(span.tenant = "acme" && kind = server) }` counts 50 for 20, with no mark. Both were right before the setting changed. It is the same while one region lacks the dimension.
`ingest.md` says that such spans are reported as unknown, and the key alone does have the mark. `read` in `tempo/metrics.go` applies `mixed` tests itself, and ignores `Labels.Unknown`.

**Tests.** `queries/two_columns_hide_unknown_spans` is expected to fail.
