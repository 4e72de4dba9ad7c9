# G6: a search wrongly says that there is no match

**Status:** fixed, within the limits below.

**Found by** an independent test of the center's answers, run by a model.

**How it showed.** A callee's clock was 5 minutes ahead, and none of 200 traces was found. Of a customer's 20 late spans, 19 were found in a window that had none.
Searches for an event's attribute or for `service.name` found nothing, with no warning.

**Cause.** A key that models do not keep was taken as absent. A trace with a span past the last window was dropped in silence. A model's windows share their values.

**Fix.** A trace waits only for the window after the one that is searched, and an empty answer says so. `service.name` is the filter on service.
The model cannot know a scope's version, the attributes of a span's events, or which of a row's windows had a value if some of its spans were late or early. The search now says so.

**Limits.** Two warnings would have come with nearly every search, and were narrowed. A key that the service has on its spans is not doubted for their events, unless it begins with `exception.`.
Spans that run on into the window after a model's busiest do not count as early. Models of version 2 get neither warning.

**Tests.** `TestASearchFindsTracesThatTouchAFastClock`, `TestASearchByTagsSaysWhatTheModelCannotKnow` and `TestTheServiceIsATagToo`.
