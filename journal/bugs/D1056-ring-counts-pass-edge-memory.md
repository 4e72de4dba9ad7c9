# D1056: counts in the rings take an edge far past `memory_bytes`

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**Runs.** `ring_counts_pass_edge_memory`. It takes 18 `compare` queries at once, as `limits.md` allows.

**How it showed.** An edge of 256 MiB went from about 240 to about 400 MiB. Edges of 512 MiB reached 488. Intake was not harmed. D19 and D2+ name other causes.
`largeRows` and `smallRows` in `edge/supply/count.go` are fixed, and the rows are charged to nothing.

**Tests.** `queries/ring_counts_pass_edge_memory` may fail. It passes the script's bound in only some runs: 293 and 336 MiB in two.
