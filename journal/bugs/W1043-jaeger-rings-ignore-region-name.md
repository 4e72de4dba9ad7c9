# W1043: Jaeger's search by `cloud.region=NAME` finds nothing in that region's rings

**Status:** open. No fix has been tried.

**Found by** a model-run tester of searches and queries, on 0ab53f81.

**How it showed.** With the order's id beside it, 19 of 20 orders get 200, no trace and no warning. The other was an exemplar. `jaeger.md` says that the tag selects "the region of that name".
`tagCondition` in `center/jaeger/rings.go` asks only for the attribute, though `hasAll` takes the name too.

**Tests.** `queries/jaeger_rings_ignore_region_name` is expected to fail.
