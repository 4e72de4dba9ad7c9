# B761: `costs/model` named some dropped keys

**Status:** fixed. No release had it.

**Found by** a model, which dropped a scope's attribute in a running cluster and asked about an earlier window.

**How it showed.** The answer listed `otel.scope.attribute.KEY` although `KEY` was dropped. It showed no value.

**Cause.** The costs compared keys exactly, but a model gives a scope's keys a prefix, and shortens long ones.

**Fix.** They use the same comparison as all other answers.

**Tests.** `TestTheCostsNameNoDroppedKeyThatTheModelSpellsDifferently` in `internal/model`.
