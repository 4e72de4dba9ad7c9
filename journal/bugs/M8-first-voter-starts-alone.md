# M8: a group's first voter can start a second history

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** If it is replaced with an empty disk and its first file, which lists only itself, it serves alone until it hears from the others. That time is then marked.

**Cause.** To that node it looks like a first start. It joins the others if they run and can reach it.

**Why no fix seems possible.** Take two runs. In one, a new group of one starts. In the other, that group has grown, and its first machine is replaced while no other node can reach it.
The node has the same disk and file, and gets the same messages, in both. It must serve in the first, even with the link cut, and so it serves in the second. [B16](B16-former-voters-start-first.md) has the same argument.

**Tests.** `TestAGrownGroupsFirstVoterNeverAnswersFromAnEmptyDisk` is expected to fail. `TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen` in `internal/node/coord` shows it serving alone and then giving way, and `TestAGrownGroupsFirstVoterRejoinsAfterLosingItsDisk` shows it joining.
