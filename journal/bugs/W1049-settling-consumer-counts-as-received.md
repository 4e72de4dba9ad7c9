# W1049: a consumer span that only settles a message counts as received

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** 20 messages, each with a `process` and a `settle` span of the kind consumer, are 40 received and 40 calls, with no doubt. `promql.md` says that spans which settle are neither sent nor received. The conventions ask for the kind client there, which is counted rightly.
`ownOf` in `model/call/exact.go` looks for the operation in the row, but `facts.defaults` keeps a consumer's only if it is `receive`.

**Tests.** `queries/settling_consumer_counts_as_received` is expected to fail.
