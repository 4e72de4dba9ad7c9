package query

import (
	"context"
	"slices"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
)

// exact reports whether q reads the exact counts of the service graph.
func (q *SumsQuery) exact() bool { return len(q.Exact) > 0 }

// needsJoins reports whether a query of calls may have another answer once more cut calls are joined.
// A join only says who called a span, or that it is nested, so the total that a service sent needs none.
func (q *SumsQuery) needsJoins() bool {
	return !q.exact() || slices.Contains(q.Exact, sums.Received) || q.MatchNested != nil || q.By&ByNested != 0
}

// withoutExactCounts returns a series that Lacks them for each region in which an earlier release summed some of the pieces' windows.
func (a *adder) withoutExactCounts(ctx context.Context, pieces []heldBy) ([]*Series, error) {
	steps := map[stepOf]bool{}
	for i := 0; (a.exact() || a.tellsRoots()) && i < len(pieces); i++ {
		h := pieces[i]
		x, err := a.engine.index(ctx, h.region, h.piece.Sums)
		if err != nil {
			return nil, err
		}
		if !x.HasExactCounts() {
			windows := h.piece.Windows()
			if h.piece.Record == nil {
				windows = append(windows, x.Start())
			}
			for _, window := range windows {
				steps[stepOf{h.region, "", a.startOf(window)}] = true
			}
			continue
		}
		s := &scanner{Engine: a.engine, region: h.region, table: sums.Calls, exact: true, service: sums.WithoutExactCounts}
		err = s.scan(ctx, h.piece, func(string) func(*sums.Row) {
			return func(r *sums.Row) {
				if r.Status == 0 { // and not a service that has this name
					steps[stepOf{h.region, "", a.startOf(r.Window)}] = true
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return a.lacking(steps, mark.NoExactCounts.Reason()), nil
}

// LacksExactCounts reports whether a run of windows is marked for that.
func LacksExactCounts(r ledger.Range) bool { return r.Reason.Code == mark.NoExactCounts }
