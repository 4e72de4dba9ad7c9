# E16: a node that `init` added took a token that its group had retired

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** A region had gone to client certificates only. The old ingest token got 401 from its three edges, and 200 from a fourth that `init` added.

**Cause.** A joining node got a `token_file` whether or not its group had one.

**Fix.** It gets none if its group has `tls.serve` and no `token_file`. A group with neither is on loopback, and a node beyond that still needs a token.

**Cost.** None.

**Tests.** `TestAnAddedNodeTakesNoTokenThatItsGroupRetired` in `internal/tools/cluster`, which failed before.
