# L13: an empty model replaces the last confirmed one

**Status:** open.

**Found by** an independent test of the center, run by a model.

**How it shows.** When both ends lose etcd's data, that window's spans are gone, though its files are intact.

**Likely cause.** The center holds back its last delivery, and ignores it once an empty model has decided the window.

**Tests.** `ledger/last_window_lost_with_etcd` in `test/cases`.
