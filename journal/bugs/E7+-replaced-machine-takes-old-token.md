# E7+: a replaced machine accepts a retired token

**Status:** fixed. It is what the fix of [E7](E7-replaced-machine-old-token.md) left.

**Found by** an independent test of what earlier fixes left, run by a model.

**How it shows.** It answered 200 to the retired token, and 401 to the present one.

**Cause.** Its `init` directory still has the old token, and the group kept no record of retired ones.

**Fix.** Each node keeps the hashes of its tokens in etcd, with those that have left its file. A node that joins with a new disk refuses the tokens that any node has retired, unless a running one still has them.
It logs that, and goes on refusing them until they have left its file. So an operator can still put a token back on purpose.

**What was not done.** Ending a token on all nodes as soon as one drops it would break senders in the middle of a rotation. A record for each name alone would miss a machine that was dead during the rotation.

**Wrong at first.** The first fix passed its case once, and then failed 5 runs of 7. A node records a change up to a second after it has made it, and later if etcd's leader has just died, so a quick replacement saw the old token still in use.
Each record now names the disks that had joined when it was made. A new disk waits until every running node's record names it, for at most 15 s. The case then passed 8 runs of 8.

**Cost.** Two reads of etcd at each join, and a new disk in a group with tokens starts about a second later. The machine still refuses the present token until it is given the file, as the group has only hashes. Tokens that were retired under an earlier release are not known.

**Tests.** `TestANewDiskRefusesTheTokensThatItsGroupRetired` and `TestANewDiskRefusesATokenThatWasRetiredAMomentAgo` in `internal/node`, and `suspected/replaced_machine_takes_old_token` in `test/cases`.
