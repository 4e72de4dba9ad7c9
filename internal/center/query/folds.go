package query

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/model"
	"tracefold/internal/model/names"
	"tracefold/internal/span"
)

// Named has q take only one name, unless that is empty.
func (q *SumsQuery) Named(name string) {
	if q.name = name; name != "" {
		q.MatchName = func(other string) bool { return other == name }
	}
}

// stepOf is one step of one region, and of one service if the answer tells those apart.
type stepOf struct {
	region, service string
	start           int64
}

// absences counts some files with catches, and how many of those vouch for each name.
type absences struct {
	files int
	own   map[string]int
}

func (a *absences) add(own iter.Seq[string]) {
	if a.files++; a.own == nil {
		a.own = map[string]int{}
	}
	for name := range own {
		a.own[name]++
	}
}

func (a *absences) of(name string) bool { return a.own[name] < a.files }

// shortfall is what the files of one step folded away.
type shortfall struct {
	services, operations absences
	templates            map[string]bool
	refused              bool // the filters refused a catch that may have spans which they take
}

func (a *adder) shortfall(at stepOf) *shortfall {
	if a.short[at] == nil {
		a.short[at] = &shortfall{templates: map[string]bool{}}
	}
	return a.short[at]
}

// noteFolds reads what the pieces folded away of the services and names that the query selects or tells apart.
func (a *adder) noteFolds(ctx context.Context, pieces []heldBy) error {
	if a.Table == sums.GaveUp {
		return nil
	}
	byService := a.Service != "" || a.MatchService != nil || a.By&ByService != 0
	byName := !a.calls() && (a.MatchName != nil || a.By&ByName != 0)
	for _, h := range pieces {
		s := &scanner{Engine: a.engine, region: h.region, table: sums.GaveUp}
		var err error
		if byService && a.Service != names.OtherServices {
			err = a.noteServices(ctx, h)
		}
		if s.service, s.match = a.Service, a.MatchService; err == nil && byName {
			err = s.blocks(ctx, h.piece, func(x *sums.Index, service string, gaveUp []byte) error {
				if !sums.FoldsNames(gaveUp) {
					return nil
				}
				s := &scanner{Engine: a.engine, region: h.region, table: a.Table, service: service}
				return a.noteNames(h, x, service, func(fn func([]byte) error) error {
					return s.blocks(ctx, h.piece, func(_ *sums.Index, _ string, rows []byte) error { return fn(rows) })
				})
			})
		}
		if err == nil && a.calls() {
			err = a.noteEnds(ctx, h)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// noteEnds notes the calls whose topic or peer was folded away, if the query takes their service's end and wants the other by name.
func (a *adder) noteEnds(ctx context.Context, h heldBy) error {
	x, err := a.engine.index(ctx, h.region, h.piece.Sums)
	if err != nil {
		return err
	}
	for catch, table := range map[string]sums.Table{sums.OtherTopics: sums.Calls, sums.OtherPeers: sums.Callers} {
		takesCatch, takesService := a.takesName, a.takesService
		if table == a.Table {
			takesCatch, takesService = a.takesService, a.takesName
		}
		switch topic := catch == sums.OtherTopics; {
		case takesCatch(catch) && (topic || a.MatchSpan == nil || a.MatchSpan(sums.ToHost, 0)),
			table == a.Table && x.HasShown(a.Service), // which is a service that is up, and no topic or host
			topic && !a.takesKind(sums.Key{Kind: sums.FromTopic}):
			continue
		}
		s := &scanner{Engine: a.engine, region: h.region, table: table, exact: a.exact(), service: catch}
		err := s.scan(ctx, h.piece, func(string) func(*sums.Row) {
			return func(r *sums.Row) {
				if takesService(string(r.Name)) && a.takesEnd(r.Status) {
					a.shortfall(stepOf{h.region, "", a.startOf(r.Window)}).refused = true
				}
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// noteServices notes the services that a piece may have counted under names.OtherServices, wholly or on some shard.
func (a *adder) noteServices(ctx context.Context, h heldBy) error {
	steps, partly := map[stepOf]bool{}, map[string]bool{}
	s := &scanner{Engine: a.engine, region: h.region, table: sums.GaveUp, service: names.OtherServices}
	err := s.scan(ctx, h.piece, func(string) func(*sums.Row) {
		return func(r *sums.Row) { steps[stepOf{h.region, "", a.startOf(r.Window)}] = true }
	})
	if len(steps) == 0 || err != nil {
		return err
	}
	x, err := a.engine.index(ctx, h.region, h.piece.Sums)
	if err != nil {
		return err
	}
	s.service = a.Service
	err = s.scan(ctx, h.piece, func(service string) func(*sums.Row) {
		return func(r *sums.Row) { partly[service] = partly[service] || string(r.Name) == model.GaveUpServices }
	})
	whole := func(service string) bool { return x.HasShown(service) && !partly[service] }
	if a.Service != "" && whole(a.Service) {
		return err
	}
	var own []string
	for i := 0; i < x.Len() && a.Service == "" && a.By&ByService != 0; i++ {
		if whole(x.Shown(i)) {
			own = append(own, x.Shown(i))
		}
	}
	for at := range steps {
		s := a.shortfall(at)
		s.refused = s.refused || a.Service != "" || a.MatchService != nil && !a.MatchService(names.OtherServices)
		s.services.add(slices.Values(own))
	}
	return err
}

func (a *adder) noteNames(h heldBy, x *sums.Index, service string, rows sums.Parts) error {
	f, err := x.Folds(rows, h.piece.Keep)
	if a.By&ByService == 0 {
		service = ""
	}
	others := map[*shortfall]bool{}
	for _, c := range f.Catches {
		if !a.takesSpans(c.Key) || !a.mayTake(h.region, c.Key) || a.name != "" && (f.Own[a.name] || !c.Takes(a.name)) {
			continue
		}
		s := a.shortfall(stepOf{h.region, service, a.startOf(c.Window)})
		if s.refused = s.refused || a.MatchName != nil && !a.MatchName(c.Name); c.Name == names.OtherOperations {
			others[s] = true
		} else {
			s.templates[c.Name] = true
		}
	}
	for s := range others {
		s.operations.add(maps.Keys(f.Own))
	}
	return err
}

// mayTake reports whether the filters on dimensions take a row, or cannot judge it.
func (a *adder) mayTake(region string, k sums.Key) bool {
	for key, takes := range a.filters {
		if value, known := a.dimension(region, k, key); known && !takes(value) {
			return false
		}
	}
	return true
}

// lacks reports whether a series may lack spans that a step folded away.
func (a *adder) lacks(l *Labels, s *shortfall) bool {
	service := a.By&ByService != 0 && l.Service != names.OtherServices && s.services.of(l.Service)
	if a.By&ByName == 0 || a.calls() {
		return service || s.refused && (a.By&ByService == 0 || s.services.files == 0)
	}
	template := span.Template(l.Name)
	return service || a.Service != "" && s.services.files > 0 ||
		l.Name != names.OtherOperations && s.operations.of(l.Name) || template != l.Name && s.templates[template]
}

// flagFolds flags the points that may be low. For the steps in which a whole point may be missing, it adds a series that Lacks it.
func (a *adder) flagFolds(all []*Series) []*Series {
	byService, unseen := map[string][]stepOf{}, map[stepOf]bool{}
	for at, s := range a.short {
		if byService[at.service] = append(byService[at.service], at); s.refused {
			unseen[stepOf{at.region, "", at.start}] = true
		}
	}
	for i := 0; i < len(all) && len(a.short) > 0; i++ {
		s, steps := all[i], byService[""]
		if s.Service != "" {
			steps = slices.Concat(steps, byService[s.Service])
		}
		for _, at := range steps {
			if s.Unjudged || !a.lacks(&s.Labels, a.short[at]) {
				continue
			}
			if i, ok := s.find(a.timeOf(at.start)); ok {
				s.Points[i].MayBeLow = true
			} else {
				unseen[stepOf{at.region, "", at.start}] = true
			}
		}
	}
	return append(all, a.lacking(unseen, mark.FoldedAway.Reason())...)
}

// lacking returns, for each region of some steps, a series that Lacks something in them.
func (a *adder) lacking(steps map[stepOf]bool, reason mark.Reason) (all []*Series) {
	for _, at := range slices.SortedFunc(maps.Keys(steps), func(x, y stepOf) int { return cmp.Or(cmp.Compare(x.region, y.region), cmp.Compare(x.start, y.start)) }) {
		labels := Labels{Region: at.region, Unjudged: true, Lacks: reason}
		if len(all) == 0 || all[len(all)-1].Labels != labels {
			all = append(all, &Series{Labels: labels})
		}
		all[len(all)-1].Points = append(all[len(all)-1].Points, Point{Start: a.timeOf(at.start)})
	}
	return all
}

// pointEnd returns the end of the windows that count in a point. Where only a longer step is kept, the point has all of that.
func pointEnd(r *ledger.Region, start time.Time, step time.Duration) time.Time {
	return r.End(start.Add(step))
}

// runsOf returns the runs of windows of a series, as incomplete for a reason.
func (s *selection) runsOf(found *Series, step time.Duration, reason mark.Reason) (runs []ledger.Range) {
	r := s.view.Region(found.Region)
	for _, p := range found.Points {
		from, to := p.Start, pointEnd(r, p.Start, step)
		if step == 0 {
			from, to = r.Align(clock.Later(clamp(s.From), r.First), clock.Earlier(clamp(cmp.Or(s.To, end)), r.Next))
		}
		if n := len(runs); n > 0 && !runs[n-1].End.Before(from) {
			runs[n-1].End = to
		} else {
			runs = append(runs, ledger.Range{Region: r.Name, Start: from, End: to, State: ledger.Applied, Reason: reason})
		}
	}
	return runs
}

// foldedAway returns the runs in which the selected service, or an operation if one is named, may be under another name.
// It is for the answers that come from models.
func (s *selection) foldedAway(ctx context.Context, operation string) (runs []ledger.Range, _ error) {
	if s.Service == "" && operation == "" {
		return nil, nil
	}
	q := SumsQuery{Filter: Filter{Service: s.Service, Kind: s.Kind}, By: ByRegion, CountsOnly: true, MatchKey: "folds " + operation}
	if q.Named(operation); operation == "" {
		q.Kind = ""
	}
	own := &selection{Filter: s.Filter, view: s.view, scopes: s.scopes, usage: usage{engine: s.engine}} // which takes a turn of its own
	defer own.release()
	series, err := s.engine.series(ctx, own, q)
	for _, found := range series {
		if len(runs) > 0 && runs[len(runs)-1].Region == found.Region {
			continue
		}
		if found.Lacks.Code != "" || found.Points[0].MayBeLow {
			runs = append(runs, s.runsOf(found, 0, mark.FoldedAway.Reason())...)
		}
	}
	return runs, err
}
