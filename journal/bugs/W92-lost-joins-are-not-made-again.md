# W92: joins whose file is lost are not made again

**Status:** open.

**Found by** a model that damaged more files than it meant to, while mending the script of [W8](W8-remade-sums-double-calls.md).

**How it shows.** After every copy of a file of joins was damaged, 200 calls between two regions showed as 400. Their windows were marked.

**Cause.** `Ledger.mend` only notes the loss. The models and keys that the joins came from are often still there. No fix has been tried.

**Tests.** `ledger/remade_sums_double_calls --joins` in `test/cases`.
