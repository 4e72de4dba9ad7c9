# E14: a withdrawal after a restore of `site/` reached only one node

**Status:** fixed.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** One certificate was withdrawn, `site/` was put back from an earlier backup, and another was withdrawn. The center node that got the new list refused it, and the other two went on answering its queries.

**Cause.** Nodes compared lists by length, as if each had all of the one before. By reading, a longer list that lacked an entry also replaced the kept one, so that entry ended at the next start.

**Fix.** A node keeps, and passes on, every signed list that adds a certificate (`keys.with` in `pki/withdraw.go`). Voters report a checksum of the certificates beside their number.

**Cost.** One more field in a voter's report. `coord/ca.crl` can hold several lists.

**Tests.** `TestListsOfOneLengthAreBothPassedOnAndKept` in `internal/node/coord`, which failed before.
