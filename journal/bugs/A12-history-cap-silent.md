# A12: a `retain_sums` past the cap on records is accepted

**Status:** partly fixed: it is no longer silent.

**Found by** a model's reading of the documents and the tests.

**How it shows.** A center of 12 regions accepts 30 days. The ledger holds 262,144 windows, so older ones show as expired.

**Cause.** Each window has a record in etcd and in every node's memory, and `ledgerBytes` bounds them.

**Fix.** The center says at its start how far its history can reach.

**Tried, and undone.** Refusing such a setting at start. 2416ff7's own message suggests `8760h`, and a long age is how one says "as long as there is room", so released configurations stopped starting. The tests of frozen data failed at once.

**What is left.** History past the cap needs roll-ups that outlive their windows' records.

**Tests.** Expected to fail: `TestHistoryThatTheRecordsCannotHoldIsRefused` in `internal/center/ledger`.
