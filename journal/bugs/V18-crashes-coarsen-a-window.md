# V18: plain crashes during a merge coarsen the window

**Status:** open.

**Found by** a model's reading of the documents.

**How it shows.** The window loses detail that would have fitted, and is flagged.

**Cause.** The second death of a node or a leader in one window's merge is taken for a lack of memory. From outside, a process that the kernel killed for its memory looks like any other that was killed.
To allow more deaths would let a slot that really is too large end that many more nodes. Only a slot that needs over a quarter of its bound loses anything.

**Considered, and not built.** The leader could ask owners for their memory as they merge, and count only a death that follows a shortage. But a heap can pass its machine between two questions, or while it is within a `memory_bytes` that is set too high. Other deaths would still have to count in the end, which only allows more of them.

**What it waits for.** The test's two owners leave nothing but a reset connection, as two that the kernel kills for their memory do. No rule that sees only that can spare the first pair and stop the second.
A fix needs more evidence, such as a merge in a process of its own, whose parent can tell how it ended. That waits for the port of b28d206d's [stored slots](../unreleased-work.md), which replaces the owners' side of `edge/merge`. That commit counts deaths in the same way.

**Tests.** `TestTwoOwnersThatLosePowerCostNoDetail` in `internal/edge/merge`.
