# L81: after a center's recovery, history from before a region's rebuild vanished with no gap

**Status:** fixed. c298602d has it.

**Found by** an independent test of the operator's tools, run by a model.

**How it showed.** As in [L80](L80-late-files-stay-lost.md), with a region that had been rebuilt earlier. None of the 2,920 spans from before the rebuild counted, and no window was listed for them.

**Cause.** A new ledger begins with the region's present chain. A file that turned up later was taken only for a lost window, or after an entry that the ledger knew.

**Fix.** A file from before the first window moves that back to the start of its own chain. The windows between are lost until their files count, and the rebuild gets its mark.

**Cost.** None.

**Tests.** `TestEveryStoredModelCountsInWhateverOrderItsFilesTurnUp` in `internal/center/ledger`.
