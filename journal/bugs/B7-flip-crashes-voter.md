# B7: a flipped bit crashed a voter at every start

**Status:** partly fixed: it is open for a running voter.

**Found by** an independent test of disk faults, run by a model.

**How it showed.** "fatal error: fault" in the check at the start, 90 times in 90 s.

**Cause.** bbolt's check follows pointers in goroutines of its own, where a fault cannot be recovered.

**Fix.** The pages are checked by plain reads with bounds, and bbolt's check is not used. What is left: damage to the pages of a running voter can still end the process inside etcd. Its supervisor then starts it, and it rejoins.

**Cost.** About 80 lines that know the layout of a page.

**What went wrong.** Checking bounds first and then calling bbolt's check is not enough: by reading, its goroutine goes on with a closed transaction after a key that is out of order.

**Tests.** None shows the crash of a running voter, which comes whenever etcd next touches the page. `TestNoFlipInAPageGoesUnnoticed` in `internal/node/coord` shows the check at the start.
