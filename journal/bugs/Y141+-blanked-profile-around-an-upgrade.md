# Y141+: a blanked service's profile can count twice around an upgrade

**Status:** open. It is what the fix of [Y141](Y141-profile-without-time-refused-for-ever.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it would show.** A profile came around an upgrade through c298602d, and comes again in another request over 16 minutes later, while over 32 nearer files have its end.

**Cause.** Intake asks only the 32 old files that are nearest to its end.

**Tests.** None. It was only read, and takes an upgrade through an early release.
