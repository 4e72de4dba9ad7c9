# W211: a search for a value that a span shows found none, or too many

**Status:** fixed.

**Found by** two independent tests of the clients and their answers, each run by a model.

**How it showed.** In Jaeger's API, `1e-7` found none of 5 traces if its key was a dimension. `user.id=""` found 15 traces for 6. `span.kind=server` found none of 12 spans that had that tag as an attribute, as OpenTracing's shims send it. None had a warning.

**Cause.** Five functions compared a text with a value, each by its own rules: for the rings, for models, for a row's dimension, for Jaeger's tags and for the UI's real traces. Three of them took the empty text for any value. Jaeger's API also took `span.kind` and `otel.status_code` only for the span's fields.

**Fix.** `search.Value` is the one comparison, with the rules of the rings, which were the widest. It also takes an array or a map by its JSON, which the rings could not find. "Any value" is now something that a route asks for, and no longer a meaning of the empty text.
A tag for the kind or the status is searched for in both ways, as a field and as an attribute, and the answers are joined.

`where` compares a dimension's text, and so missed a double that pages show as `1e-7`. Counts, regenerated traces, rings, stored traces and the waterfall now share `span.DimensionTexts`, which adds the digits of a number that has an exponent.
It does not take every notation, as `search.Value` does. A dimension has no type, so `where=service.version=1.10` would then count version 1.1 too. `TestWhereFindsADoubleAsPagesShowItAndKeepsVersionsApart` in `internal/center` has both cases.

**Considered.** To test each regenerated trace for the tag, in one pass, would give up the filter on rows that makes `span.kind=server` quick. The second pass runs only if the first leaves room in the limit.

**Kept.** An empty value still means any for a tag that Jaeger derives, such as `error=`, since those are never empty and older tests ask for it. `error=true` still follows the status ([Q66](Q66-searches-by-tags-with-a-meaning-of-their-own.md)).

**Cost.** A search by `otel.status_code=ERROR` that finds fewer traces than its limit also reads the attributes of windows without failures, for up to the 8 s of any search by tags. That was not timed.

**Tests.** `TestASearchForAValueThatSpansShowFindsJustThoseSpans` and `TestATagForTheKindOrStatusIsFoundAsAnAttributeToo` in `internal/center`, and `TestAValueIsFoundInTheRingsByEachWayToWriteIt` in `internal/span/exact`. All failed before.
