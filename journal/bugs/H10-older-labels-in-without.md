# H10: older label names gave wrong values in `without`, `ignoring` and `label_replace`

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** With 10% of 429s, a ratio of two `sum without (http_status_code)` was 1.0.

**Cause.** A series has the new label beside the old, and only the one that was named was dropped. A label that only a function named was not made.

**Fix.** `without` and `ignoring` drop all names of a dimension. The labels that `label_replace` and `label_join` read count as named.

**Test.** `TestAnOlderLabelIsDroppedAndReadWithItsDimension`, which failed before.
