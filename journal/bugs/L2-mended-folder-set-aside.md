# L2: a mended folder is set aside at the next start

**Status:** open. It was also reported as V24.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** After a plain restart, a center had 7,400 of 29,680 spans.

**Likely cause.** A folder that the node makes again gets no stamp of its installation.

**Tests.** `region/mended_folder_set_aside` in `test/cases`.
