# Y1076: a node that `init` adds has only one of its group's tokens, and refuses the other clients

**Status:** open. No fix has been tried.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** A broken promise. The new edge answers 401, which OTLP makes final, so those senders drop what they send to it. Plain use is enough, if clients have tokens of their own, as the manual advises.

**Promise.** New nodes take the settings of their group's files, and a new center node gets the others' secret files.

**Cause.** `issuer.copyTokens` in `tools/cluster/credentials.go` copies the file in `clients/`, which may hold only one token. It does not read the group's token files, as it does those of viewers. By reading, a new center node also gets `query.token` if the others' files were emptied before their first start.

**Runs.** `added_node_lacks_tokens`, 3 of 3 runs.

**Tests.** `upkeep/added_node_lacks_tokens` is expected to fail.
