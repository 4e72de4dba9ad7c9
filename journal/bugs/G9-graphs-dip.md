# G9: graphs dip at the present

**Status:** fixed.

**Found by** a model's reading of this journal ([rules-at-the-present](../rules-at-the-present.md)).

**How it showed.** Steady traffic of 100 spans a window, 15 of them late, ended in a point of 85.

**Cause.** A service counted as late only from a fifth of its spans (`center/query/lateness.go`). That threshold dates from when every graph was held back; see [rules at the present](../rules-at-the-present.md).

**Fix.** The threshold is gone. A window is whole once 98% of its spans usually have come, whatever share is late.

**Cost.** More graphs that reach the present end a window earlier.

**What cannot be known.** Spans that are late for the first time, and a trickle of under 2% or 10 a model. A sum over regions still lacks a region at its gap, and warns of it: to have no value there would blind every global rule for as long as one link is cut.

**Tests.** `TestAGraphDoesNotDipWhereSomeSpansAreLate` in `internal/center`, which failed before.
