# C8+: a resend can count twice during a cut or after a rebuild

**Status:** open. It is what the fix of [C8](C8-resend-past-horizon.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** The same request comes again within two days, and counts twice in a marked window. That takes a digest that only the center still has while the link is cut, or one of the last windows before the region lost every disk.

**Cause.** No copy of its digest can be reached.

**Tests.** `TestAResendThatOnlyTheCenterRemembersCountsOnceDuringACut` in `test/sim` is expected to fail. The second case was only read.
