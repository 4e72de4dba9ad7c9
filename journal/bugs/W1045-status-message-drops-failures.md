# W1045: `statusMessage !=` and `!~` leave out the spans whose message is empty

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** `{ status = error && statusMessage !~ ".*canceled" }` finds and counts 5 of 20 failures. The other 15 have no message. In Tempo's source every span has that field, and `traceql.md` lists it beside `name`.
`Intrinsics` in `span/search/traceql` makes it an attribute, and `View.Has` takes an empty one for absent.

**Tests.** `queries/status_message_drops_failures` is expected to fail.
