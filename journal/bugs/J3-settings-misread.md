# J3: settings are misread, or their errors name no key

**Status:** no bug in what is left, as a second model's reading confirmed. The rest is fixed: errors name their key and their line, a typed zero is obeyed or refused, and nodes that `init` adds take their group's `data_dir`.

**Found by** a model's reading of the documents and the tests.

**How it showed.** `window: 60`, `retain_models: 2d` and quoted numbers gave YAML's own error, with a line and no key. A bare `NaN` in JSON was reported on the line where its request began.

**Cause.** Zero stood for the default, and YAML cuts 0.01 to 0 (`node/config/config.go`). `init` took `data_dir` from its flag's default, not from the group.

**What is no bug.** `init` names nodes by their place in the list, and refuses another address there. Its message says to keep the dead host in the list and add the new one at the end.
That is the [documented way](../../docs/reference/operating.md), beside starting a new machine with the old one's directory. The refusal comes at once and adds no node, and it keeps a list in the wrong order from giving one node's name to another host.

**Tests.** `TestASettingWorksOrItsErrorNamesIt` in `internal/node/config`, the table of bad files in `internal/span/otlpfile`, and `TestAddedNodesKeepTheirGroupsDataDirectory` in `test` show the fixes.
