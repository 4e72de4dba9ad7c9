# F17: counts under a flat service depend on the cut

**Status:** open. It is F3 and F7 by another trigger, and 2416ff7 has it too.

**Found by** an independent test of the fixes to calls, run by a model.

**How it shows.** Under a gateway whose spans were kept flat, requests served read 200 for 100, and calls to a late callee 0 of 100, with no flag.

**Cause.** Not confirmed. The joins of cut traces seem to need shapes that a flat service gave up.

**Tests.** Expected to fail: the script `flat/cut_under_flat_gateway` in `test/cases`.
