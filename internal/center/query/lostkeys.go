package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

// KeysLost is the reason why an answer lacks some calls.
const KeysLost = "calls across regions or windows may be missing, as a coarsened model gave up their keys"

// lostKeys returns a series that Lacks calls for each region whose models gave up keys that q's calls may have needed.
// A model names the service at one end. The other end may be any service, in any region, with spans that no call accounts for.
func (e *Engine) lostKeys(ctx context.Context, s *selection, q SumsQuery) ([]*Series, error) {
	ownEnd := model.GaveUpCallerKeys
	if q.Table == sums.Callers {
		ownEnd = model.GaveUpCalleeKeys
	}
	own, others, a := map[stepOf]bool{}, map[stepOf]bool{}, &adder{SumsQuery: q}
	var all []scope
	for _, r := range s.view.Regions {
		sc := scope{Region: r}
		sc.from, sc.to = r.Align(clamp(q.From), clamp(cmp.Or(q.To, end)))
		all = append(all, sc)
		flags := &scanner{Engine: e, region: r.Name, table: sums.GaveUp}
		for _, p := range r.Pieces(sc.from, sc.to, q.Step) {
			err := flags.scan(ctx, &p, func(service string) func(*sums.Row) {
				return func(row *sums.Row) {
					switch at, what := (stepOf{r.Name, "", a.startOf(row.Window)}), string(row.Name); {
					case what != model.GaveUpCallerKeys && what != model.GaveUpCalleeKeys:
					case q.Service == "", what == ownEnd && service == q.Service && (len(q.Regions) == 0 || slices.Contains(q.Regions, r.Name)):
						own[at] = true
					case what != ownEnd:
						others[at] = true
					}
				}
			})
			if err != nil {
				return nil, err
			}
		}
	}
	if len(others) > 0 {
		loose, err := e.hasLooseEnds(ctx, all, q, &s.usage)
		if err != nil {
			return nil, err
		}
		if loose {
			maps.Copy(own, others)
		}
	}
	return a.lacking(own, KeysLost), nil
}

// hasLooseEnds reports whether a service has more spans at q's end of calls than calls whose other end is known.
func (e *Engine) hasLooseEnds(ctx context.Context, scopes []scope, q SumsQuery, u *usage) (bool, error) {
	f := Filter{Service: q.Service}
	ends := SumsQuery{Filter: f, Table: sums.Totals, By: ByKind | ByNested, CountsOnly: true}
	calls := SumsQuery{Filter: f, Table: q.Table, By: ByKind, CalleeSide: true, Peers: true, CountsOnly: true}
	spans, spansErr := e.addUp(ctx, ends, scopes, u)
	known, knownErr := e.addUp(ctx, calls, scopes, u)
	isEnd := span.Kind.Serves
	if q.Table == sums.Calls {
		isEnd = span.Kind.Calls
	}
	var loose int64
	for _, s := range spans {
		if isEnd(s.Kind) && !s.Nested {
			loose += int64(s.Points[0].Count)
		}
	}
	for _, s := range known {
		if s.Kind == sums.ToService || s.Kind == sums.ToDatabase {
			loose -= int64(s.Points[0].Count)
		}
	}
	return loose > 0, cmp.Or(spansErr, knownErr)
}
