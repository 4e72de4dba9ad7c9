# B13: a grown group's first voter opens a second group after it loses its disk

**Status:** fixed. It is B5 by another trigger.

**Found by** an independent test of the fixes to voters, run by a model.

**How it showed.** The voter still had its `node.yaml` from before the group grew. Two thirds of every later window were lost, marked, and `status` said 1 of 1 up (2 runs of 2).

**Cause.** The grown list was stored only on the lost disk, and a lone voter ignored the running voters that asked it.

**Fix.** The rule of [B12](B12-forgotten-voters-return.md). A lone voter whose disk is suspect listens before it opens, and the other voters remember that its file is out of date, so it takes on their list again.

The same test left two leads, both mended. A growth whose new voters never joined kept a sound lone voter down; it is now taken back after a minute. A first opening after an upgrade that was cut short gave the opener a group of its own; the pledges now carry the group.

A later test found that such a group could not be shrunk, as its first voter's file does not change then. That voter now follows the former voters back (`TestAGrownGroupShrinksToItsFirstList`).

**Cost.** A lone voter with an empty, copied or damaged disk starts 4 s later, and so does a new installation with one.

**Tests.** `TestAGrownGroupsFirstVoterRejoinsAfterLosingItsDisk`, `TestAGrownGroupsFirstVoterGivesWayIfItOpenedUnseen`, `TestAVoterWithAListOfItsOwnDoesNotOpenBesideItsGroup`, `TestAGrowthWhoseVotersCannotJoinIsTakenBack` and `TestTheFirstOpeningAfterAnUpgradeMayBeCutShort` in `internal/node/coord`.

**Since replaced.** The voters are now [in the log](../voters-in-the-log.md), which removed this fix with its cause. The tests of that are in `change_test.go` and `list_test.go` in `internal/node/coord`.
