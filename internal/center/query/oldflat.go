package query

import (
	"context"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
)

// A center before version 5 of the sums took no flat span for nested, and gave the calls of flat spans no durations.
// Its flags name only the service that starts or pays for the trees.

// flagSet is some steps of services, under each of the ways that series may be labelled.
type flagSet map[stepOf]bool

func (f flagSet) add(a *adder, at stepOf) {
	start := a.timeOf(at.start).Unix()
	for _, labels := range [...]stepOf{{at.region, at.service, start}, {at.region, "", start}, {"", at.service, start}, {"", "", start}} {
		f[labels] = true
	}
}

// flagServed flags the requests served in those steps.
func (f flagSet) flagServed(q SumsQuery, all []*Series) {
	f.flag(all, func(s *Series) bool { return s.Kind.Serves() || q.By&(ByKind|ByServed) == 0 })
}

// flag flags the points in those steps, of the series that it takes.
func (f flagSet) flag(all []*Series, takes func(*Series) bool) {
	for i := 0; i < len(all) && len(f) > 0; i++ {
		s := all[i]
		for j := range s.Points {
			if p := &s.Points[j]; f[stepOf{s.Region, s.Service, p.Start.Unix()}] && takes(s) {
				p.Coarsened, p.Error = true, max(p.Error, model.MinError)
			}
		}
	}
}

// earlierFlat returns the services and steps that such a center flagged for flat trees, and the pieces that say so.
func (e *Engine) earlierFlat(ctx context.Context, sc scope, a *adder) (flagged map[stepOf]bool, pieces []ledger.Piece, _ error) {
	flagged = map[stepOf]bool{}
	if !sc.IsCoarsened(sc.from, sc.to) {
		return flagged, nil, nil
	}
	flags := &scanner{Engine: e, region: sc.Name, table: sums.GaveUp}
	for _, p := range sc.Pieces(sc.from, sc.to, a.Step) {
		x, err := e.index(ctx, sc.Name, p.Sums)
		if err != nil {
			return nil, nil, err
		}
		if p.Record != nil && p.Record.Merged == nil && !x.Earlier() { // a later roll-up or merged file may hold earlier windows
			continue
		}
		var found bool
		err = flags.scan(ctx, &p, func(service string) func(*sums.Row) {
			return func(row *sums.Row) {
				if what := string(row.Name); (row.Marks|x.FlagMarks())&sums.Nested != 0 && (what == model.GaveUpShapes || what == model.GaveUpJoins) {
					found, flagged[stepOf{sc.Name, service, a.startOf(row.Window)}] = true, true
				}
			}
		})
		if err != nil {
			return nil, nil, err
		}
		if found {
			pieces = append(pieces, p)
		}
	}
	return flagged, pieces, nil
}

// flagEarlierCalls flags the calls that such a center left without durations.
func (e *Engine) flagEarlierCalls(ctx context.Context, scopes []scope, q SumsQuery, all []*Series) error {
	steps, a := flagSet{}, &adder{SumsQuery: q}
	for i := 0; i < len(scopes) && !q.CountsOnly; i++ {
		flagged, _, err := e.earlierFlat(ctx, scopes[i], a)
		if err != nil {
			return err
		}
		for at := range flagged {
			steps.add(a, at)
		}
	}
	for i := 0; i < len(all) && len(steps) > 0; i++ {
		for j := range all[i].Points {
			if p := &all[i].Points[j]; steps[stepOf{all[i].Region, "", p.Start.Unix()}] && p.Durations.Count() < p.Count {
				p.Coarsened, p.Error = true, max(p.Error, 1)
			}
		}
	}
	return nil
}

// addEarlierNesting adds the steps in which such a center may have counted a request twice. The service had flat spans, as
// it is flagged or has calls without durations, and its requests are not just the calls that it got.
func (e *Engine) addEarlierNesting(ctx context.Context, sc scope, a *adder, steps flagSet) error {
	flat, pieces, err := e.earlierFlat(ctx, sc, a)
	if err != nil || len(pieces) == 0 {
		return err
	}
	for _, table := range [...]sums.Table{sums.Calls, sums.Callers} {
		calls := &scanner{Engine: e, region: sc.Name, table: table, service: a.Service, match: a.MatchService}
		note := func(service string) func(*sums.Row) {
			return func(row *sums.Row) {
				at := stepOf{sc.Name, service, a.startOf(row.Window)}
				if flat[at] || !isAnswered(row) || row.Marks&sums.Withdrawn != 0 {
					return
				}
				if v := row.Value(true); v.Durations.Count() < v.Count {
					flat[at] = true
				}
			}
		}
		for i := range pieces {
			if err := calls.scan(ctx, &pieces[i], note); err != nil {
				return err
			}
		}
	}
	excess, err := e.uncalled(ctx, sc, a, flat)
	for at, n := range excess {
		if n != 0 {
			steps.add(a, at)
		}
	}
	return err
}

// uncalled returns, for some steps of services, the requests served less the calls from other services.
func (e *Engine) uncalled(ctx context.Context, sc scope, a *adder, of map[stepOf]bool) (map[stepOf]int64, error) {
	excess, services := map[stepOf]int64{}, map[string]bool{}
	for at := range of {
		services[at.service] = a.MatchService == nil || a.MatchService(at.service)
	}
	for table, sign := range map[sums.Table]int64{sums.Brief: 1, sums.Callers: -1} {
		rows := &scanner{Engine: e, region: sc.Name, table: table, service: a.Service, match: func(service string) bool { return services[service] }}
		note := func(service string) func(*sums.Row) {
			return func(row *sums.Row) {
				at := stepOf{sc.Name, service, a.startOf(row.Window)}
				switch {
				case !of[at], table == sums.Brief && !row.Kind.Serves(), table == sums.Callers && !isAnswered(row):
				case row.Marks&sums.Withdrawn != 0:
					excess[at] -= sign * int64(row.Value(false).Count)
				default:
					excess[at] += sign * int64(row.Value(false).Count)
				}
			}
		}
		for _, p := range sc.JoinedPieces(sc.from, sc.to, a.Step) {
			if err := rows.scan(ctx, &p, note); err != nil {
				return nil, err
			}
		}
	}
	return excess, nil
}

// isAnswered reports whether a row of calls is counted from their callees' spans.
func isAnswered(row *sums.Row) bool {
	return row.Kind == sums.ToService && row.Marks&(sums.Open|sums.CallerSide) == 0
}
