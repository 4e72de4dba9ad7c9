# G12: a search for real traces said "none" for a region that was cut off

**Status:** fixed.

**Found by** an independent test of the clients and connectors, run by a model.

**How it showed.** 500 requests failed behind a cut link. Jaeger's search with `tracefold.synthetic=false`, and `real/traces`, gave an empty list with no note.

**Cause.** Only the search of models looked at how far each region had delivered.

**Fix.** Both name the range's windows that are lost or overdue, and Jaeger's empty answer is then a 404 with the reasons.

**Test.** `TestASearchForRealTracesNamesARegionThatIsCutOff`, which failed before. It covers Jaeger's route only.
