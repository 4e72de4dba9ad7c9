# L1: one failed read deletes the only copy

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** A lone edge lost all 10,360 spooled spans, and three edges 9,420 of 10,400. A center does it too.

**Likely cause.** The scrub checks that some node can deliver the file, reads its own copy for that, and then deletes that copy.

**Tests.** `region/one_read_error_deletes_only_copy` in `test/cases`.
