# W165: a search by a dimension's older name was doubted without need

**Status:** fixed. No release had it.

**Found by** an independent test of clients and connectors, run by a model.

**How it showed.** A search for `http.status_code=500` that rightly found nothing was a 404, as the spans had an event of the program's own.

**Cause.** The fix of G6+ doubts any key beside such events. A dimension's present name never reaches that check, but its older ones did.

**Fix.** They are not looked for on events either, if the service's spans have them.

**Tests.** `TestASearchByADimensionsOlderNameDoubtsNoEvent` in `internal/center`, and `readers/dimension_search_404` in `test/cases`. Both failed before.
