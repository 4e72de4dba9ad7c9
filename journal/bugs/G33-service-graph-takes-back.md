# G33: the service graph took back its last window at every delivery

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model. It is what the fix of [G29](G29-graphs-withhold-applied-windows.md) missed.

**How it showed.** Two regions called each other, and a tenth of the callees came late. After each delivery a graph of the calls ended one window sooner, for about a second: 13 times in 150 s, and never with the fix.

**Cause.** A new window's fragments find parents in the reserve of an earlier one. Until the keeper has taken that answer in, the earlier window counts as not joined again, and the graph ended before it.

**Fix.** Such an answer holds a graph back only to the newest window of any region, which no graph had shown before it came (`OnceJoined` in `ledger/unjoined.go`). The earlier window keeps its warning meanwhile.

**Cost.** A region that is behind another can show a window about a second before its last calls are in, with that warning.

**Tests.** `TestAnAnswerForAnEarlierWindowTakesNoWindowFromAGraph` in `internal/center/ledger` holds the new end against the old. Only the finder's script shows it on a whole center.
