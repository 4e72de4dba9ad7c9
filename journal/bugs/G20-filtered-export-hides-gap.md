# G20: a filtered export was short, with no warning

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** `region=r1&errors=true` had 0 spans while r2, where they failed, was cut off, and 200 later. So had a window whose failed roots ended in the next.

**Cause.** The span that selects a trace may be in any region or window, and the warnings covered only those asked for.

**Fix.** If the range has cut calls, a filtered export also names the other regions' gaps. If it ends with spans whose parents are missing, it names those of the next window.

**Cost.** A filtered export of the newest window nearly always warns.

**What cannot be known.** Whether a missing parent will come in a later window still.

**Tests.** `TestAFilteredExportNamesTheGapsThatMayHoldWhatSelectsItsTraces` in `internal/center`, which failed before.
