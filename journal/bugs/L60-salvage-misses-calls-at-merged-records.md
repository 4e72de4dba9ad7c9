# L60: a loss of etcd's data loses joined calls where the merged records end

**Status:** open. It is what the fix of [A12](A12-history-cap-silent.md) left.

**Found by** the model that wrote that fix.

**How it shows.** Calls between regions or seals are missing from the graph for about 15 minutes on each side of the newest merged window, which is 15 days old with 12 regions. Those windows are marked. Before that fix, the older half had expired.

**Cause.** The files of joins have no labels until they are merged, so a recovery joins the calls again from their ends. A merged record has no ends. To keep them would join its own calls twice.
The fix is to label every file of joins with how far it reaches.

**Tests.** Expected to fail: `TestCallsAcrossTheLastMergedRecordAreRecovered` in `internal/center/ledger`.

**What a fix must handle.** Since [W92](W92-lost-joins-are-not-made-again.md), each record says how far its joins had come, so a recovery could go on from there. But regions are recovered one at a time. One that took another's models
for joined before those were back would miss their calls with no mark, and a window that did not come back would have rows withdrawn that it no longer has.

**Tried, and not kept.** A prototype labelled each file of joins with its windows and its progress. A recovery named those files again, and went on from the last progress. The test then had 528 of its 530 calls, against 515 today, and the last two were not traced.
With one file of joins removed it had 526, and the ledger had no note for those windows. Today's recovery would join those calls again. So each label must also name the file before it, and a break must be replayed as in W92. `Ahead`, `Parts` and several regions were not handled.
