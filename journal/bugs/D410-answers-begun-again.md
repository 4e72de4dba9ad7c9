# D410: a busy center began the same answer again and again

**Status:** fixed.

**Found by** a run of twelve regions, in which the busiest node logged that reading a model had timed out.

**How it showed.** A region waits a minute for its reply to be taken. The lookups in the model run at low priority, so on a node that was behind they could take longer. They were then given up, the region sent the reply again, and the node began again.

**Fix.** The work goes on for up to ten minutes without its caller. A reply that comes meanwhile waits for it, and then finds its anchors stored.

**Tests.** `TestAnAnswerThatOutlastsItsCallIsNotBegunAgain` in `internal/center/ledger`.
