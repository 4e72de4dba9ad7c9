# W8: sums that are made again double the joined calls

**Status:** fixed.

**Found by** an independent test of the center, run by a model.

**How it showed.** 200 calls showed as 400, with no mark.

**Cause.** The new sums named their open calls by today's memory and counted by today's rules, while the stored joins withdraw the old rows.

**Fix.** The files that joins were made from outlive the sums, and say whom each joined call was counted for. New sums use that (`sums/again.go`). If a later file in reach is from before version 6, they leave out the calls from `(caller not seen)`, as the lost ones did.

**Not built.** Sums that depend on their model alone, with peers named as they are read, would end the whole kind. That needs a stored directory with a history, since addresses change hands, and every query to read a service's aliases too.
Without it, a call whose anchor was in the lost file itself is still named anew. That differs only if the center's memory of its peer has changed since.

**Tests.** `TestSumsThatAreMadeAgainKeepTheirJoinedCalls` in `internal/center`; `ledger/remade_sums_double_calls` in `test/cases`.
