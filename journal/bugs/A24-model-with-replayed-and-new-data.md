# A24: a model with both replayed and new data hides its late spans

**Status:** open.

**Found by** the fix of [A10](A10-late-spans-after-restore.md), which called it a limit. A model that wrote none of that fix judged that it can be fixed.

**How it shows.** A region lost its etcd data at the moment of its upgrade, and 0 of 30 late spans then counted. Their windows were marked.

**Cause.** The center decides for a whole model whether its data may have been counted before. One replayed segment keeps all of it out of the windows that had data.

**What to try.** Seal the replayed data in a model of its own, and push back until that is committed. That costs up to 80 s of push-back after a restore.

**Tests.** `restore/late_spans_beside_replayed` in `test/cases`.
