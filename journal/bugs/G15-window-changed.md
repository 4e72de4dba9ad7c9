# G15: old windows read as zero after a rebuild with a shorter window

**Status:** open.

**Found by** a second independent test of the operator's tools, run by a model.

**How it shows.** With 20 s changed to 5 s, the last 15 s of an old window had 0 spans, and a steady rate of 96 was drawn as `0 386 0 0 0`.

**Cause.** `Region.Align` and the steps use the newest length for all history.

**Tests.** Expected to fail: the script `operator/window_changed` in `test/cases`.
