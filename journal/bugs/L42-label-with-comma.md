# L42: a comma in a profile's label merges profiles

**Status:** fixed.

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** `/ingest` cuts a label's value at a comma. Versions then merge, and equal profiles of hosts that differ only after the comma count as one.
20 hosts named `rack7,slotN` got 200, and one profile counted.

**Cause.** `parseName` in `edge/intake` dropped a piece with no `=`.

**Fix.** The piece stays in its value. The identity from the cut labels becomes a former one, so a resend across the upgrade counts once.
That alone would take `rack7,slot1` for a resend of `rack7`. So no profile's own identity is now one that an earlier release could have made.

**Cost.** Every profile has a former identity, which takes 16 bytes in its frame and one more fingerprint.

**Tests.** `TestALabelKeepsItsCommas` in `internal/edge/intake`, `TestProfilesThatDifferOnlyAfterACommaCountApartAndOnce` in `internal/edge/shard`, and `record/label_with_comma` in `test/cases`.
