# W250: the first seconds of slow disks have no mark

**Status:** open.

**Found by** a model's test of the fix of [W205](W205-timeouts-leave-no-mark.md).

**How it shows.** When every disk becomes so slow that senders give up, the first few seconds have no mark. Spans that are not sent again may be missing, though none that was acknowledged.

**What was tried.** The leader now passes on in the same poll that senders give up, which shortened the delay from about 11 s. Letting its word hold longer gained nothing, and was undone.

**Tests.** None yet that is expected to fail.
