# W205+: a window in which senders gave up early can show as complete

**Status:** open. It is what the fix of [W205](W205-timeouts-leave-no-mark.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** On a starved core up to 77% of requests were dropped, in unmarked windows ([D21](D21-silent-stalls.md)). None of them was acknowledged. That was not repeated.

**Cause.** A request whose sender leaves before intake has parsed it is not counted as given up.

**Tests.** None. It takes a starved edge, and no test has been written yet.
