# L122: a recovered center dropped the keys that it had got for a second model

**Status:** fixed. It is what the fix of Z1 left.

**Found by** an independent test of that fix, run by a model.

**How it showed.** After the center lost its etcd data, 150 calls of a second model showed as 300, once for each end. Their windows were marked.

**Cause.** A salvage gave only first models their files of answers. It deleted those of second ones, as their windows were decided.

**Fix.** Those files' labels say that they are of a second model. They stay until it is applied with them, or expires.

**Tests.** `TestASecondModelsAnswersOutliveTheCentersEtcdData` in `internal/center/ledger`.
