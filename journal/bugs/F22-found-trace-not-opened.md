# F22: a search listed traces that could not be opened

**Status:** fixed.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** The root's clock was 2 minutes fast. All 50 traces that a search gave were a 404. It came with the fix of G6.

**Cause.** A look-up opened only the models of an applied window.

**Fix.** It opens every model that has spans for the window.

**Cost.** None.

**Tests.** `TestATraceWhoseRootHasAFastClockCanBeOpened` in `internal/center`, which failed before.
