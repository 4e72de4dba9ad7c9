# W1116: a metric of `resource.KEY` counts by the span's attribute, if the key is a dimension

**Status:** open. No fix has been tried.

**Found by** a model-run tester who built inputs from public reports, on 0ab53f81.

**How bad.** Wrong answer. The search and the metric of one query disagree.

**Input.** A gateway of version 1.4 has 15 spans. Ten of them note their backend's version as `service.version=9.0`.

**Expected.** 15 under 1.4, as the search finds, or a refusal.

**Got.** 5 under 1.4, and 10 under 9.0, which no resource has. There is no mark. A key that is no dimension is counted rightly.

**Cause.** A dimension takes the span's value before the resource's. `columnOf` in `tempo/rows.go` gives each dimension one fixed scope.

**The kind.** The sums do not keep where a value came from, and answer as if they did.

**Tests.** `public/resource_scope_counts_span_value` is expected to fail.
