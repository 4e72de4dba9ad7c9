# U4: a card showed the slowness of another operation

**Status:** fixed.

**How it showed.** A tenant was slow on one operation only. The summary of another operation said that it was 3.4 times as slow.

**Cause.** A model states a value's slowdown for its whole service, and the page used that figure under any operation, role or filter.

**Fix.** The model also counts such a value's spans by row and band of duration. With the rows' own histograms, that gives its slowdown in any selection of rows (`values/selection.go`).
In the test, a tenant that is 9 times as slow on one of two operations reads within 10% of 9 there, of 3 in the whole service, and is not listed on the other.

**Options.** Labelling the card "in the whole service" would be true, and still mislead. The bands alone give only ranks, since neighbouring bands are merged. A new figure for each row needs a new format, and stored models would lack it.

**Cost.** One more block of the sums is read for each model that has a slow value. A value that stands out only within one small operation is still not kept by the model.

**Tests.** `TestSlowValuesAreThoseOfThePagesSpans`. On 732badbd, each fails.
