# G15: old windows read as zero after a rebuild with a shorter window

**Status:** fixed.

**Found by** a second independent test of the operator's tools, run by a model.

**How it showed.** With 20 s changed to 5 s, the last 15 s of an old window had 0 spans, and a steady rate of 96 was drawn as `0 386 0 0 0`.

**Cause.** `Region.Align`, PromQL's ranges and the UI's steps used the newest length for all history.

**Fix.** Each asks for the length of the window that holds its time.

**Cost.** None.

**Tests.** `TestEarlierWindowsKeepTheirLengthWhenARegionTakesAShorterOne` in `internal/center`. No test shows the UI's steps.
