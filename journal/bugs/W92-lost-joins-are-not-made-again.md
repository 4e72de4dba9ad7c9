# W92: joins whose file is lost are not made again

**Status:** fixed.

**Found by** a model that damaged more files than it meant to, while mending the script of [W8](W8-remade-sums-double-calls.md).

**How it shows.** After every copy of a file of joins was damaged, 200 calls between two regions showed as 400. Their windows were marked.

**Cause.** `Ledger.mend` only noted the loss, though the ends that the joins came from were still there.

**Fix.** Each record says how far its region's joins had come while it was the newest. The steps between that and the record before it are taken again, with only the answers that had come by then (`ledger/rejoin.go`).
A repair now runs once for all who need it, and outlasts the query that began it.

The windows are still marked where the ends are gone too: if a model within about an hour is lost, expired or merged. Joins that an earlier release stored do not say which ends they had, and are made again in another way: see [W92+](W92+-old-joins-not-made-again.md).

**Considered.** Joining the file's windows from nothing needs no such field. But late spans would make it read up to a day of models, and every other file of joins would have to give those windows up.

**Cost.** About 200 bytes in each record with 12 regions. Queries of those windows wait for the repair, and fail while a file that it needs is away.

**Tests.** `rejoin_test.go` in `internal/center/ledger`, and `ledger/remade_sums_double_calls --joins` in `test/cases`.
