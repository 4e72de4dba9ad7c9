# J3: settings are misread, or their errors name no key

**Status:** partly fixed: errors name their key, a typed zero is obeyed or refused, and nodes that `init` adds take their group's `data_dir`. Open: the line of a bare `NaN`, and a new host in a dead one's place.

**Found by** a model's reading of the documents and the tests.

**How it shows.** `window: 60`, `retain_models: 2d` and quoted numbers give YAML's own error, with a line and no key. A bare `NaN` in JSON is reported on line 1.

**Cause.** Zero stands for the default, and YAML cuts 0.01 to 0 (`node/config/config.go`). `init` takes `data_dir` from its flag's default, not from the group.

**Tests.** None shows what is open. `TestASettingWorksOrItsErrorNamesIt` in `internal/node/config` and `TestAddedNodesKeepTheirGroupsDataDirectory` in `test` show the rest.
