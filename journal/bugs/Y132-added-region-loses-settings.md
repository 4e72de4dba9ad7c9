# Y132: a region that `init` adds loses the others' settings, and can lack a token

**Status:** fixed.

**Found by** a model that tried the system as a new user.

**How it showed.** A site had `--link 10mbit`, a `--data-dir` and `--serve-tls` on loopback. A region that was added without those flags got 20 Mbit/s and `/var/lib/tracefold`. It served TLS with no token, so its senders got 401.

**Cause.** A new group took a list of five settings from the others, which was written by hand. It took TLS after its tokens had been decided.

**Fix.** It takes the other edges' most usual value for every flag in the table of `init`'s flags, so a later flag is covered too. A flag that is given still wins. Tokens are decided last.

**What was not done.** `init --serve-tls` gives no tokens to a group that already serves TLS without them, since that group may take only certificates on purpose. `--no-serve-tls` and then `--serve-tls` repairs a region that has this bug.

**Tests.** `TestANewRegionIsSetUpLikeTheOthers` in `cmd/tracefold`, which failed before.
