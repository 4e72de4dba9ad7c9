# Y195+: one large profile can take a small edge past its memory

**Status:** open. It is what the fix of [Y195](Y195-large-profiles-pass-memory.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** One profile within the limits took an idle edge from 68 MiB to 333. That was not measured again.

**Cause.** A profile's tree is not charged while it is built.

**Tests.** None. No script measures this yet.
