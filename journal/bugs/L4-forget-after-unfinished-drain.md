# L4: `forget` accepts a node that has the only copies

**Status:** open.

**Found by** an independent test of the operator's procedures, run by a model.

**How it shows.** Removing a center node as the manual says lost 39 windows, and every command succeeded.

**Likely cause.** `forget` checks only that the node is away, and `drain` only sets a flag.

**Tests.** `procedures/forget_after_unfinished_drain` in `test/cases`.
