# Z2: credentials that 732badbd stored show in regenerated traces

**Status:** open.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** All 200 were exported after the upgrade.

**Likely cause.** Only real traces are blanked as they are read.

**Tests.** `suspected/old_models_show_credentials` in `test/cases`.
