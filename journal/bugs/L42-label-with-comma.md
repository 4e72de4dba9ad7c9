# L42: a comma in a profile's label merges profiles

**Status:** open.

**Found by** an independent test of the core under faults, run by a model.

**How it shows.** `/ingest` cuts a label's value at a comma. Versions then merge, and equal profiles of hosts that differ only after the comma count as one.
20 hosts named `rack7,slotN` got 200, and one profile counted.

**Likely cause.** `parseName` in `edge/intake` drops a piece with no `=`, though its comment says that it is the rest of a value.

**Tests.** `record/label_with_comma` in `test/cases`.
