# Y131: a node of another release advises an empty disk

**Status:** fixed, from the release after 1672ed94.

**Found by** a model that tried the system as a new user.

**How it showed.** One of three edges was started with a later build. It said that the voters had no majority without the two healthy nodes, and "if that is gone for good, start it on an empty disk". `stop-waiting` then offered to remove both.

**Cause.** A refusal for the protocol's version was one more failed call, and a voter whose call fails counts as absent.

**Fix.** A caller recognises that refusal by its text, which every release sends. A waiting node then names the other node and both versions, and gives no advice about disks.
`stop-waiting` refuses while a voter answers so, since going on without running voters would split the group. The version is now checked before the path, which another release may not have.

**What is left.** A node of 1672ed94 among later ones still gives its old advice, as that build cannot be changed. So the node that refuses it logs the mismatch, with the caller's name.

**Tests.** `TestANodeAmongAnotherReleaseNamesThatAndBlamesNoDisk` in `internal/node/coord`, and with the released build, `TestAnUpgradeThatIsHalfDone` in `test`.
