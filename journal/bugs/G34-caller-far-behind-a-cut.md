# G34: behind a cut, only the last window's missing calls were marked

**Status:** fixed.

**Found by** an independent test of clients and their answers, run by a model. It is what the fix of [G27](G27-open-call-beside-a-miss.md) missed.

**How it showed.** A job called another region, and ended two windows later, behind a cut. 40 s into the cut the callee's window had no call and no mark. After the cut it had 20 calls.

**Cause.** A region that is held up marked only its last window, as if a caller ended at most one window after its callee. A join reaches 15 minutes.

**Fix.** It marks the windows within that reach that have spans with no parent, as a lost window does (`ledger/orphans.go`). The marks end when the region has caught up.

**Cost.** While a region is silent or two windows behind, the edges of the 15 minutes before are `incomplete` wherever a browser called, as such a span looks like one whose caller is behind the cut. Nothing more is marked while all regions keep up. A caller that is still running is G27.

**Tests.** `TestACallWhoseCallerIsFarBehindACutIsPending` in `internal/center/query`, which failed before.
