# Y195+: one large profile can take a small edge past its memory

**Status:** open. It is what the fix of [Y195](Y195-large-profiles-pass-memory.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** One profile within the limits took an idle edge from 68 MiB to 333. A pprof of 880,000 frames took an edge of 256 MiB to 259 and 263, in two later runs.

**Cause.** A profile's tree is not charged while it is built.

**Tests.** `senders/one_profile_passes_a_small_edge` may fail. The peak depends on when garbage is collected.
