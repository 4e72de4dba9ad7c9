# Y130+: a model with millions of missing parents can take the center past its memory

**Status:** open. It is what the fix of [Y130](Y130-fragments-pass-center-memory.md) left.

**Found by** a model that read this journal for what its fixes left, on 0ab53f81.

**How it shows.** With two million such requests in a window, a center of 512 MiB peaked at 628 on 0ab53f81, and at 652 in a later run.
On a busy machine, 8d773cc6 peaked at 661 and 563, and the build that [settles ends by families](../center-cpu.md) at 683, 567 and 576. So the case can fail without `--strict` too, whose limit is 640.

**Cause.** Applying a model takes about 110 bytes for each end, with no bound.

**Tests.** `gray/fragments_pass_center_memory --strict` may fail. The peak depends on when garbage is collected.
