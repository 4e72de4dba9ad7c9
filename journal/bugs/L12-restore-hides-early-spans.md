# L12: a restore hides early spans that the center had confirmed

**Status:** open.

**Found by** an independent test of backup, restore and upgrade, run by a model.

**How it shows.** 1 of 501 spans from a clock that was 70 s ahead counted. The window was marked.

**Likely cause.** A replaying model with any span for a later window hides the early spans of every model from before the restart.

**Tests.** `restore/restore_hides_early_spans` in `test/cases`.
