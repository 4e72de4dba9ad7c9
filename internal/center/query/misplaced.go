package query

import (
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/model/regen"
)

// Where a client and a server with one id were fitted apart, a span may be under the wrong one. The ledger marks the edges. These mark the rest.

// misnested returns a series that Lacks exact counts of requests for each region where that, or a parent that could not be looked up, may hide a span's nesting.
func misnested(scopes []scope, q SumsQuery) []*Series {
	steps, unjoined, a := map[stepOf]bool{}, map[stepOf]bool{}, &adder{SumsQuery: q}
	for _, sc := range scopes {
		for _, w := range sc.Misnested(sc.from, sc.to) {
			steps[stepOf{sc.Name, "", a.startOf(w)}] = true
		}
		for _, w := range sc.Unnested(sc.from, sc.to) {
			unjoined[stepOf{sc.Name, "", a.startOf(w)}] = true
		}
	}
	return append(a.lacking(steps, mark.NestingHidden.Reason()), a.lacking(unjoined, mark.NestingUnknown.Reason())...)
}

// Misplaced returns the windows of a regenerated trace's spans in which a span may be under the wrong parent.
func (e *Engine) Misplaced(t *regen.Trace) (runs []ledger.Range) {
	for _, r := range e.ledger.Cached().Regions {
		seen := map[time.Time]bool{}
		for i := range t.Spans {
			window := ledger.Floor(time.Unix(0, t.Spans[i].End), r.Length)
			if t.Spans[i].Region == r.Name && !seen[window] {
				seen[window], runs = true, slices.Concat(runs, r.Misplaced(window, window.Add(r.Length)))
			}
		}
	}
	return runs
}
