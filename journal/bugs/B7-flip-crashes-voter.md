# B7: a flipped bit crashed a voter at every start

**Status:** fixed. That damage can end a running voter's process is among the [limits](../../docs/reference/promises.md#what-is-not-promised).

**Found by** an independent test of disk faults, run by a model.

**How it showed.** "fatal error: fault" in the check at the start, 90 times in 90 s.

**Cause.** bbolt's check follows pointers in goroutines of its own, where a fault cannot be recovered.

**Fix.** The pages are checked by plain reads with bounds, and bbolt's check is not used. A running voter reads its keys from memory ([B15](B15-damaged-center-goes-back.md)), and commits from the goroutine that applies the log, where a panic or a fault restarts the node in place. With a bit flipped in every 256 bytes of a running center's database, 17 of 39 tries crashed it before, 19 of 40 with the memory alone, and none of 39 with both.

**What is left.** etcd reads its version from the root page every 4 s, in a goroutine that we cannot reach. If that comes before the next write, the process ends. Its supervisor then starts it, and it rejoins.

By reading etcd 3.7.4: that goroutine logs nothing before it reads, so no hook runs in it, and its interval is private. Only a write to the private field `be`, through `unsafe`, could give it the version from memory. That was not tried: etcd itself ends on damage, a crash is a fault that the group must outlast anyway, and a write through `unsafe` would break with any upgrade.

**Cost.** About 80 lines that know the layout of a page.

**What went wrong.** Checking bounds first and then calling bbolt's check is not enough: by reading, its goroutine goes on with a closed transaction after a key that is out of order.

**Tests.** `TestNoFlipInAPageGoesUnnoticed` in `internal/node/coord`, and `TestARunningVoterOutlivesDamageToThePagesOfItsKeys` in `test`, which failed 1 run of 4 before.
`TestAVoterWithADamagedRootPageRejoinsAndAnswersRight` in `test` damages every page of an edge's and a center's database under load, restarts them if they end, and audits every answer. Under load the node mostly restarts in place, so the center is also killed, as the crash would.
It replaces a test that was expected to fail, and failed for another reason: its harness gave the node no way to restart, so it died in the goroutine that applies the log, where a real node recovers.
