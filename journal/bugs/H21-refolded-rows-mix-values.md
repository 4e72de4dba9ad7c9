# H21: folded rows took each other's values

**Status:** fixed.

**Found by** the [property test of unknowns](../unknowns.md), seed 8.

**How it showed.** An operation passed the cap on rows, and lost `http.route`. `where=tenant=birch` then gave 101 spans for 37, with no mark, and the other tenants had none.

**Cause.** A fold names the rows that go somewhere else than their operation's most usual one. A model is encoded twice if it is far over its budget and has many new names, as in a flood.
The second fold then got the rows that the first had made. It did not know them, so all went to the usual row.

**Fix.** A fold also names its own rows, and those of the level before. So that this is well defined, a template lacks the dimensions that any of its names had lost.

**Cost.** A few more hashes in the plan of a folded service.

**Tests.** `TestAFoldKeepsTheValuesOfRowsThatWereFoldedBefore` in `internal/model/names`, which failed before. Models that are already stored keep the wrong values; their windows say that dimensions were given up.
