# L92: a replaced machine refuses a token that its group has taken back

**Status:** fixed. The fix of [E7+](E7+-replaced-machine-takes-old-token.md) caused it, and no release had it.

**Found by** an independent test of the fixes for recoveries, run by a model.

**How it showed.** A token was retired, a machine was replaced from its old directory, and the token was then put back in every file. That machine went on answering 401, which senders do not retry.

**Cause.** A disk judged its tokens only when it first joined.

**Fix.** While it refuses a token of its file, the node asks again each second. It takes the token once a running node has it and no running node has retired it. So a node that was down while the token was retired does not bring it back.

**Tests.** `TestANewDiskRefusesTheTokensThatItsGroupRetired` in `internal/node`.
