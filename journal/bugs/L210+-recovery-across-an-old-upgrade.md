# L210+: a recovery that spans an upgrade from 1672ed94 can lose or double spans

**Status:** open. It is what the fixes of [L93](L93-recovered-data-that-stays-uncounted.md), [L210](L210-failed-attempts-receipt-outlives-its-model.md) and [L211](L211-failed-attempt-outlives-a-withdrawal.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it would show.** Those bugs can still occur, in marked windows, for models and receipts of release 1672ed94.

**Cause.** The fixes need [coverage](../counted-bytes.md), which those lack.

**Tests.** None. It was only read. It takes that release, an upgrade and a restore at the right moment.
