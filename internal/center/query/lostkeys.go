package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// lostKeys returns a series that Lacks calls for each region whose models gave up keys that q's calls may have needed.
// A model names the service at one end. The other end may be any service, in any region, with spans that no call accounts for.
// An old model names neither end: any tree that it counted flat or did not join may have had keys.
func (e *Engine) lostKeys(ctx context.Context, s *selection, q SumsQuery) ([]*Series, error) {
	ownEnd := model.GaveUpCallerKeys
	if q.Table == sums.Callers {
		ownEnd = model.GaveUpCalleeKeys
	}
	own, others, a := map[stepOf]bool{}, map[stepOf]bool{}, &adder{SumsQuery: q}
	ownCallers, otherCallers := map[time.Time]bool{}, map[time.Time]bool{} // the windows in which callers lost keys
	var unnamed []time.Time                                                // the windows in which old models may have
	flagged := map[string]bool{}                                           // the services of others
	var callees []time.Time                                                // the windows in which fragments lost keys
	var all []scope
	for _, r := range s.view.Regions {
		sc := scope{Region: r}
		sc.from, sc.to = r.Align(clamp(q.From), clamp(cmp.Or(q.To, end)))
		all = append(all, sc)
		unplaced := map[int64]int64{} // by step, the fragments that q's service may have called
		note := func(p *ledger.Piece, service string, marks sums.Marks) func(*sums.Row) {
			lost := func(row *sums.Row, what string) {
				if n, counts := row.UnplacedUnder(q.Service); counts {
					if q.Table == sums.Calls && !row.Window.Before(sc.from) && row.Window.Before(sc.to) {
						unplaced[a.startOf(row.Window)] += n
					}
					return
				}
				steps, callers := others, otherCallers
				old := (row.Marks|marks)&sums.Unknown != 0 && (what == model.GaveUpShapes || what == model.GaveUpJoins)
				if what == model.GaveUpCalleeKeys || what == model.GaveUpCallers {
					callees = append(callees, outerWindows(r, p, row.Window, q.Step)...)
				}
				switch {
				case old:
					if unnamed, flagged[service] = append(unnamed, outerWindows(r, p, row.Window, q.Step)...), true; q.Service == "" {
						steps, callers = own, ownCallers
					}
				case what != model.GaveUpCallerKeys && what != model.GaveUpCalleeKeys && what != model.GaveUpCallers:
					return
				case what == model.GaveUpCallers && q.Table == sums.Calls, q.Service == "",
					(what == ownEnd || what == model.GaveUpCallers) && service == q.Service && (len(q.Regions) == 0 || slices.Contains(q.Regions, r.Name)):
					steps, callers = own, ownCallers
				case what == ownEnd || what == model.GaveUpCallers:
					return
				default:
					flagged[service] = true
				}
				if !row.Window.Before(sc.from) && row.Window.Before(sc.to) {
					steps[stepOf{r.Name, "", a.startOf(row.Window)}] = true
				}
				if what == model.GaveUpCallerKeys || old {
					callers[row.Window] = true
				}
			}
			return func(row *sums.Row) {
				for _, what := range q.lostKeysOf(string(row.Name)) {
					lost(row, what)
				}
			}
		}
		before, after := r.Align(sc.from.Add(-stitch.Reach), sc.to.Add(stitch.Reach))
		if !r.IsCoarsened(before, after) { // then joins have flagged nothing either
			continue
		}
		flags := &scanner{Engine: e, region: r.Name, table: sums.GaveUp}
		for _, p := range slices.Concat(r.Coarsened(before, sc.from), r.JoinedPieces(sc.from, sc.to, q.Step), r.Coarsened(sc.to, after)) {
			err := flags.blocks(ctx, &p, func(x *sums.Index, service string, rows []byte) error {
				return x.Scan(rows, &flags.row, p.Keep, note(&p, service, x.FlagMarks()))
			})
			if err != nil {
				return nil, err
			}
		}
		for start, n := range unplaced {
			if n > 0 {
				own[stepOf{r.Name, "", start}] = true
			}
		}
	}
	a.markCallees(own, ownCallers, all)
	a.markCallees(others, otherCallers, all)
	if err := e.markCallers(ctx, a, own, callees, all, &s.usage); err != nil {
		return nil, err
	}
	beside := others
	if q.Service == "" {
		beside = own
	}
	if err := e.markEarlierCallees(ctx, a, beside, unnamed, all, &s.usage); err != nil {
		return nil, err
	}
	if len(others) > 0 {
		loose, err := e.hasLooseEnds(ctx, all, q, flagged, &s.usage)
		for i := 0; i < len(all) && err == nil && !loose && !q.CalleeSide; i++ {
			loose, err = e.hasOpenCalls(ctx, all[i], q, &s.usage)
		}
		if err != nil {
			return nil, err
		}
		if loose {
			maps.Copy(own, others)
		}
	}
	return a.lacking(own, mark.KeysGivenUp.Reason()), nil
}

// markCallees adds the steps with unjoined fragments that may be called from some windows. A call counts in its callee's window.
func (a *adder) markCallees(steps map[stepOf]bool, callers map[time.Time]bool, scopes []scope) {
	windows := slices.SortedFunc(maps.Keys(callers), time.Time.Compare)
	for i := 0; i < len(scopes) && len(windows) > 0; i++ {
		orphaned, _ := scopes[i].WithOrphans(scopes[i].from, scopes[i].to)
		for _, w := range orphaned {
			if at, _ := slices.BinarySearchFunc(windows, w.Add(-stitch.Reach), time.Time.Compare); at < len(windows) && !windows[at].After(w.Add(stitch.Reach)) {
				steps[stepOf{scopes[i].Name, "", a.startOf(w)}] = true
			}
		}
	}
}

// markCallers adds the steps with open calls that a fragment of some windows may have answered. A caller's span often ends a window after its callee's.
func (e *Engine) markCallers(ctx context.Context, a *adder, steps map[stepOf]bool, callees []time.Time, scopes []scope, u *usage) error {
	slices.SortFunc(callees, time.Time.Compare)
	calls := SumsQuery{Filter: Filter{Service: a.Service}, Table: a.Table, By: ByKind, Peers: a.Peers || a.CallerSide, AsPeer: a.AsPeer, CountsOnly: true}
	if a.CallerSide && a.Table == sums.Callers { // the caller's span counts for the wrong callee
		calls.Service, calls.Table = "", sums.Calls
	}
	answered := calls
	answered.CalleeSide, answered.Peers, answered.AsPeer = true, false, false
	for _, w := range slices.CompactFunc(callees, time.Time.Equal) {
		for _, sc := range scopes {
			next := w.Add(sc.Length)
			step := stepOf{sc.Name, "", a.startOf(next)}
			if a.CalleeSide || steps[step] || a.startOf(w) == step.start && !w.Before(sc.from) || next.Before(sc.from) || !next.Before(sc.to) {
				continue
			}
			window := []scope{{sc.Region, next, next.Add(sc.Length)}}
			all, allErr := e.addUp(ctx, calls, window, u)
			arrived, err := e.addUp(ctx, answered, window, u)
			if err = cmp.Or(allErr, err); err != nil {
				return err
			}
			if countOf(all, sums.ToService)+countOf(all, sums.ToHost) > countOf(arrived, sums.ToService) {
				steps[step] = true
			}
		}
	}
	return nil
}

// countOf returns the calls of one kind, in series that have one point each.
func countOf(byKind []*Series, kind span.Kind) (n uint64) {
	for _, s := range byKind {
		if s.Kind == kind {
			n += s.Points[0].Count
		}
	}
	return n
}

// outerWindows returns the window of a flag. A block does not say which that was, so it returns those coarsened ones of its step that adjoin another.
func outerWindows(r *ledger.Region, p *ledger.Piece, window time.Time, step time.Duration) []time.Time {
	if p.Record != nil || step <= PerWindow || p.ByStep && step%(10*time.Minute) != 0 {
		return []time.Time{window}
	}
	first := ledger.Floor(window, step)
	return slices.DeleteFunc([]time.Time{first, first.Add(step - r.Length)}, func(w time.Time) bool { return !r.IsCoarsened(w, w.Add(r.Length)) })
}

// markEarlierCallees is markCallees for the windows whose unjoined fragments no owner counted. It looks only next
// to the callers' windows, where most calls have their other end, and only in steps that have no mark yet.
func (e *Engine) markEarlierCallees(ctx context.Context, a *adder, steps map[stepOf]bool, callers []time.Time, scopes []scope, u *usage) error {
	slices.SortFunc(callers, time.Time.Compare)
	marked := map[int64]bool{}
	for step := range steps {
		marked[step.start] = true
	}
	for i := 0; i < len(scopes) && len(callers) > 0; i++ {
		r := scopes[i].Region
		for _, caller := range callers { // a block does not say whether a window had such fragments
			for _, w := range [...]time.Time{caller.Add(-r.Length), caller, caller.Add(r.Length)} {
				if w.Before(r.Horizon.Folded) && !w.Before(scopes[i].from) && w.Before(scopes[i].to) {
					steps[stepOf{r.Name, "", a.startOf(w)}] = true
				}
			}
		}
		for _, p := range r.Pieces(scopes[i].from, scopes[i].to, PerWindow) {
			for _, w := range p.Windows() {
				at, _ := slices.BinarySearchFunc(callers, w.Add(-r.Length), time.Time.Compare)
				if p.Sums.Callees == 0 || marked[a.startOf(w)] || at == len(callers) || callers[at].After(w.Add(r.Length)) {
					continue
				}
				lacks, err := e.lacksEarlierCallers(ctx, p.Record, scope{r, w, w.Add(r.Length)}, u)
				if err != nil {
					return err
				}
				if lacks {
					steps[stepOf{r.Name, "", a.startOf(w)}], marked[a.startOf(w)] = true, true
				}
			}
		}
	}
	return nil
}

// lacksEarlierCallers reports whether an earlier release applied a record with fragments of a service that has more requests than callers in one window.
func (e *Engine) lacksEarlierCallers(ctx context.Context, rec *ledger.Record, window scope, u *usage) (bool, error) {
	f := rec.Sums
	if x, err := e.index(ctx, window.Name, f); err != nil || !x.Earlier() {
		return false, err
	}
	callees, err := sums.OpenEnds(f.Callees, func(offset, n int64) ([]byte, error) {
		return e.read(ctx, window.Name, f, f.Bytes-f.Callers-f.Callees+offset, n)
	}, true, rec.Start)
	if err != nil {
		return false, err
	}
	services, err := callees.Services(window.from)
	if err != nil {
		return false, err
	}
	served, servedErr := e.addUp(ctx, SumsQuery{Filter: Filter{Kind: Served}, Table: sums.Brief, By: ByService, CountsOnly: true}, []scope{window}, u)
	called, err := e.addUp(ctx, SumsQuery{Table: sums.Callers, By: ByService | ByKind, CalleeSide: true, CountsOnly: true}, []scope{window}, u)
	calls := map[string]uint64{}
	for _, s := range called {
		if s.Kind == sums.ToService {
			calls[s.Service] = s.Points[0].Count
		}
	}
	return slices.ContainsFunc(served, func(s *Series) bool { return services[s.Service] && s.Points[0].Count > calls[s.Service] }), cmp.Or(servedErr, err)
}

// hasLooseEnds reports whether a service has more spans at q's end of calls than calls whose other end is known.
// If it has fewer, they say nothing: it makes calls without client spans, or several with one. As a
// client may have more callees than were joined, a caller also has loose ends if it or a callee is flagged.
func (e *Engine) hasLooseEnds(ctx context.Context, scopes []scope, q SumsQuery, flagged map[string]bool, u *usage) (bool, error) {
	f := Filter{Service: q.Service}
	ends := SumsQuery{Filter: f, Table: sums.Totals, By: ByKind | ByNested, CountsOnly: true}
	calls := SumsQuery{Filter: f, Table: q.Table, By: ByKind | ByName, CalleeSide: true, Peers: true, CountsOnly: true}
	spans, spansErr := e.addUp(ctx, ends, scopes, u)
	known, knownErr := e.addUp(ctx, calls, scopes, u)
	isEnd := span.Kind.Serves
	if q.Table == sums.Calls {
		isEnd = span.Kind.Calls
	}
	var loose int64
	touched := q.Table == sums.Calls && (flagged[q.Service] || slices.ContainsFunc(known, func(s *Series) bool { return flagged[s.Name] }))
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
	if err := cmp.Or(spansErr, knownErr); err != nil || loose != 0 || touched || q.Table == sums.Calls || !slices.ContainsFunc(scopes, hasExposed) {
		return loose != 0 || touched, err
	}
	// A flat piece may lie between a call and the attempt that was joined. The call may then count as an open one too, or have the wrong status while none is open.
	if joined, err := e.mayHaveJoinedCalls(ctx, scopes, q.Service); !joined {
		return false, err
	}
	calls.CalleeSide = false
	all, err := e.addUp(ctx, calls, scopes, u)
	return slices.ContainsFunc(all, func(s *Series) bool { return flagged[s.Name] }), err
}

// mayHaveJoinedCalls reports whether a service has callers in any file but its models' own sums.
func (e *Engine) mayHaveJoinedCalls(ctx context.Context, scopes []scope, service string) (bool, error) {
	for _, sc := range scopes {
		callers := &scanner{Engine: e, region: sc.Name, table: sums.Callers, service: service}
		for _, p := range sc.JoinedPieces(sc.from, sc.to, 0) {
			if p.Record != nil && p.Record.ModelHash != "" {
				continue
			}
			if x, err := e.index(ctx, sc.Name, p.Sums); err != nil || len(callers.choose(x)) > 0 {
				return err == nil, err
			}
		}
	}
	return false, nil
}

func hasExposed(sc scope) bool {
	_, exposed := sc.WithOrphans(sc.Align(sc.from.Add(-stitch.Reach), sc.to.Add(stitch.Reach)))
	return len(exposed) > 0
}

// hasOpenCalls reports whether a region counts open calls for q's service, with no flag of their own. A span whose key was lost may have answered them.
func (e *Engine) hasOpenCalls(ctx context.Context, sc scope, q SumsQuery, u *usage) (bool, error) {
	calls := SumsQuery{Filter: Filter{Service: q.Service}, Table: q.Table, By: ByName, CountsOnly: true}
	all, allErr := e.addUp(ctx, calls, []scope{sc}, u)
	calls.CalleeSide = true
	answered, err := e.addUp(ctx, calls, []scope{sc}, u)
	return slices.ContainsFunc(all, func(s *Series) bool {
		same := func(o *Series) bool { return o.Name == s.Name && o.Points[0].Count == s.Points[0].Count }
		return !s.Points[0].Coarsened && !slices.ContainsFunc(answered, same)
	}), cmp.Or(allErr, err)
}

// flagNesting marks the requests served by each service that lost a fragment's key. The fragment may have linked two of
// the service's requests in other models, of which one is then nested in the other. Those models have no mark of their
// own. In other windows, such requests are in or under fragments that were not joined.
func (e *Engine) flagNesting(ctx context.Context, scopes []scope, q SumsQuery, all []*Series) error {
	lost, a := flagSet{}, &adder{SumsQuery: q}
	for _, sc := range scopes {
		if err := e.addEarlierNesting(ctx, sc, a, lost); err != nil {
			return err
		}
		flags := &scanner{Engine: e, region: sc.Name, table: sums.GaveUp, service: q.Service, match: q.MatchService}
		before, after := sc.Align(sc.from.Add(-stitch.Reach), sc.to.Add(stitch.Reach))
		if !sc.IsCoarsened(before, after) {
			continue
		}
		_, exposed := sc.WithOrphans(sc.from, sc.to)
		flag := func(service string, window time.Time) { lost.add(a, stepOf{sc.Name, service, a.startOf(window)}) }
		note := func(service string) func(*sums.Row) {
			return func(row *sums.Row) {
				if string(row.Name) != model.GaveUpCalleeKeys {
					return
				}
				if !row.Window.Before(sc.from) && row.Window.Before(sc.to) {
					flag(service, row.Window)
				}
				first, _ := slices.BinarySearchFunc(exposed, row.Window.Add(-stitch.Reach), time.Time.Compare)
				for _, w := range exposed[first:] {
					if w.After(row.Window.Add(stitch.Reach)) {
						break
					}
					flag(service, w)
				}
			}
		}
		for _, p := range slices.Concat(sc.Coarsened(before, sc.from), sc.Pieces(sc.from, sc.to, q.Step), sc.Coarsened(sc.to, after)) {
			if err := flags.scan(ctx, &p, note); err != nil {
				return err
			}
		}
	}
	lost.flagServed(q, all)
	return nil
}
