# P1: a search for `error=false` found nothing

**Status:** fixed.

**How it showed.** Over 21 good spans, a Jaeger search for `error=false` found 0. So did `error=True`, `otel.status_code=UNSET`, `span.status=OK`, `span.kind=SERVER`,
`scope.name`, `otel.library.name` and any key after `resource.`, each without a warning.

**Cause.** A search compared its tags with those that a span is shown with. A good span is shown with no `error` tag, and an unset status with none at all.
Jaeger's stores derive these tags from the span, under names that differ between versions. We read its in-memory store for the list.

**Options.** Showing `error=false` on every good span would have fixed one spelling, and cluttered every trace. Matching after regeneration works, but a search for a rare status would then regenerate everything, and stop after 8 s.

**Fix** (`center/jaeger/tags.go`). One function turns the derived tags into filters. Statuses go down into regeneration, which skips the blocks that have none of them.
An attribute may itself be named `resource.name`, as Datadog's are. So such a key is first looked for as it is, and read as Jaeger's prefix if that finds nothing.

**Cost.** A search by such a key can run twice.

**Tests.** `TestASearchTakesEveryTagThatJaegerDerives` in `internal/center` failed before. It asks both of Jaeger's APIs.
