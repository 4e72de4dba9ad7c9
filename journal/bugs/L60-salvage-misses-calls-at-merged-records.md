# L60: a loss of etcd's data lost joined calls where the merged records ended

**Status:** fixed. It is what the fix of [A12](A12-history-cap-silent.md) left.

**Found by** the model that wrote that fix.

**How it showed.** Calls between regions or seals were missing from the graph for about 15 minutes on each side of the newest merged window, which was 15 days old with 12 regions. Those windows were marked.

**Cause.** The files of joins have no labels, so a recovery joins the calls again from their ends. A merged record had no ends, and to keep them would have joined its own calls twice.

**Fix.** Blocks have replaced merged records, and [folding](../history.md) keeps the two sides apart by window. A checkpoint is written only when blocks have all the calls of the windows before it.
The records of the last 78 minutes before that keep their files, and so their ends. A recovery joins everything again, and takes the result only for the later windows.

**Cost.** Each region keeps 78 more minutes of its windows' own sums. Records that 1672ed94 merged have no ends, so until they are folded, a recovery still marks the calls at their end.

**Tried, and not kept.** A prototype labelled each file of joins with its windows and its progress. A recovery named those files again, and went on from the last progress. The test then had 528 of its 530 calls, against 515 before.
With one file of joins removed it had 526, and the ledger had no note for those windows. Regions are also recovered one at a time, and one that took another's models for joined before those were back would have missed their calls with no mark.

**Tests.** `TestFoldedWindowsAreRecoveredFromTheirFiles` in `internal/center/ledger` compares every answer and mark before and after a recovery. It replaces `TestCallsAcrossTheLastMergedRecordAreRecovered`, which compared one total and was expected to fail.
