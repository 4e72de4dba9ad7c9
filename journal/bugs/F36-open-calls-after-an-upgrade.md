# F36: a few calls count twice after an upgrade from 2416ff7

**Status:** open.

**Found by** an independent check, run by a model.

**How it shows.** In the last windows that the old center had stored, calls were about 0.1% too high, with no mark.

**Likely cause.** A client near the top of a fragment is withdrawn only through a list that 2416ff7 did not store.

**Tests.** None. That check used unreleased work, and the code here was only read.
