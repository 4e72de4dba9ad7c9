# D28: one edge that cannot reach two others makes its region refuse requests

**Status:** open. 2416ff7 has it too.

**Found by** the control run of a test that cuts a leader from two edges.

**How it shows.** The edge that was cut did not lead. The region refused 10,562 requests on 2416ff7, and 11,933 after the fixes to leaders.

**Cause.** Not traced.

**Tests.** None yet.
