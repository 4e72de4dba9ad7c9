# L9: a full spool that turns up after a recovery is never shipped

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** The models stay whole on the disk, and their spans never count.

**Likely cause.** Models are taken over only along with a recovered segment, and a region that pushes back has none.

**Tests.** `region/full_spool_turns_up_late` in `test/cases`.
