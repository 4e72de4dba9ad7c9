# Y1076: a node that `init` adds has only one of its group's tokens, and refuses the other clients

**Status:** fixed.

**Found by** a model-run tester of the operator's tools, on 0ab53f81.

**How bad.** A broken promise. The new edge answers 401, which OTLP makes final, so those senders drop what they send to it. Plain use is enough, if clients have tokens of their own, as the manual advises.

**Promise.** New nodes take the settings of their group's files, and a new center node gets the others' secret files.

**Cause.** `issuer.copyTokens` in `tools/cluster/credentials.go` copies the file in `clients/`, which may hold only one token. It does not read the group's token files, as it does those of viewers. By reading, a new center node also gets `query.token` if the others' files were emptied before their first start.

**Runs.** `added_node_lacks_tokens`, 3 of 3 runs.

**Fix.** A node that joins a group gets what that group's token files hold, by the same vote as any other setting. If they were emptied, so is its own. Only a group's first nodes get the token in `clients/`.

**Tests.** `TestAnAddedNodeHasTheTokensOfItsGroup` in `internal/tools/cluster` failed before. The script is `upkeep/added_node_lacks_tokens`.
