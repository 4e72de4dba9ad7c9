# L3: a voter with an old disk has acknowledged segments deleted

**Status:** open.

**Found by** an independent test of a region's faults, run by a model.

**How it shows.** The other edge of two holds every span, and is told to delete the segments that the old records lack.

**Likely cause.** The leader trusts doubts that the holder worked out before the group started again.

**Tests.** `region/old_voter_loses_others_spans` in `test/cases`.
