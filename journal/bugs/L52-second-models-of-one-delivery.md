# L52: two second models of one delivery can both count the same spans

**Status:** fixed.

**Found by** a model's reading of the code.

**How it showed.** In a test of the ledger, models of two histories that had read the same segment came in one delivery, and one call counted as two.

**Cause.** Each was checked against what the ledger had before the delivery.

**Fix.** A second model that counts is the first of its transaction, so it is checked against all before it.

**Cost.** One transaction for each such model.

**Tests.** `TestSecondModelsOfOneDeliveryAreCheckedAgainstEachOther` in `internal/center/ledger`.
