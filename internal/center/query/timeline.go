package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// Interval is the spans of one service and region that ended in a few seconds.
type Interval struct {
	Region  string `json:"region"`
	Service string `json:"service"`
	sums.Interval
}

// Timeline is the intervals that have spans, by region, service and time. Those of one service and region never overlap.
type Timeline struct {
	Intervals []Interval `json:"timeline"`
	Coverage
}

// Timeline counts spans by the time at which they ended, within their windows. It reads no model.
// Of the filter's kinds it takes only Served, and it takes no dimensions.
func (e *Engine) Timeline(ctx context.Context, f Filter) (*Timeline, error) {
	if f.Kind != "" && f.Kind != Served || len(f.Dimensions) > 0 {
		return nil, fmt.Errorf("%w: a timeline has all of a service's spans, or those of the kind %s", ErrInvalid, Served)
	}
	return run(ctx, e, f, func(ctx context.Context, s *selection) (*Timeline, error) {
		coverage, err := s.marksByName(ctx, about{}, "")
		if err != nil {
			return nil, err
		}
		answer := &Timeline{Intervals: []Interval{}, Coverage: coverage}
		if err := s.admit(ctx); err != nil {
			return nil, err
		}
		for _, sc := range s.scopes {
			intervals, err := s.intervals(ctx, sc)
			if answer.Intervals = append(answer.Intervals, intervals...); err != nil {
				return nil, err
			}
			nested, err := s.nestedByJoins(ctx, sc)
			if answer.Incomplete = append(answer.Incomplete, nested...); err != nil {
				return nil, err
			}
		}
		return answer, nil
	})
}

// intervals adds up one region's models, each of which may have spans for any window.
func (s *selection) intervals(ctx context.Context, sc scope) ([]Interval, error) {
	const intervalBytes = 400 // with its JSON
	type windowOf struct {
		service string
		start   int64
	}
	type found struct {
		Interval
		windowOf
	}
	// A block has ten windows in one read. Joins change no timeline.
	pieces := slices.DeleteFunc(sc.JoinedPieces(sc.from, sc.to, PerWindow), func(p ledger.Piece) bool { return p.OfJoins })
	windows := map[windowOf][]Interval{}
	err := inOrder(ctx, len(pieces), func(i int) (rows []found, _ error) {
		scanner := &scanner{Engine: s.engine, region: sc.Name, table: sums.Timeline, service: s.Service}
		err := scanner.scan(ctx, &pieces[i], func(service string) func(*sums.Row) {
			return func(r *sums.Row) {
				if served := s.Kind == Served; served && r.Kind == 0 || !served && r.Kind == sums.RequestsAmong || len(sc.CoarseRuns(r.Window, r.Window.Add(1))) > 0 {
					return
				}
				for _, in := range r.Intervals(sc.End(r.Window.Add(1)).Sub(r.Window)) {
					rows = append(rows, found{Interval{sc.Name, service, in}, windowOf{service, r.Window.UnixNano()}})
				}
			}
		})
		return rows, cmp.Or(err, s.take(intervalBytes*int64(len(rows))))
	}, func(rows []found) error {
		for _, r := range rows {
			windows[r.windowOf] = append(windows[r.windowOf], r.Interval)
		}
		return nil
	})
	// A step that is longer than a window has only its total.
	for _, run := range sc.CoarseRuns(sc.from, sc.to) {
		q := SumsQuery{Filter: Filter{Service: s.Service, Kind: s.Kind}, Table: sums.Brief, By: ByService, Step: run.Step, CountsOnly: true}
		series, addErr := s.engine.addUp(ctx, q, []scope{{sc.Region, run.Start, run.End}}, &s.usage)
		for _, found := range series {
			if found.Unjudged {
				continue
			}
			for _, p := range found.Points {
				total := sums.Interval{Start: p.Start, End: p.Start.Add(run.Step), Count: p.Count, Errors: p.Errors, NoDetail: true}
				windows[windowOf{found.Service, p.Start.UnixNano()}] = []Interval{{sc.Name, found.Service, total}}
			}
			addErr = cmp.Or(addErr, s.take(intervalBytes*int64(len(found.Points))))
		}
		err = cmp.Or(err, addErr)
	}
	var all []Interval
	for _, w := range slices.SortedFunc(maps.Keys(windows), func(a, b windowOf) int {
		return cmp.Or(cmp.Compare(a.service, b.service), cmp.Compare(a.start, b.start))
	}) {
		all = append(all, mergeOverlaps(windows[w])...)
	}
	return all, err
}

// mergeOverlaps adds each of a window's intervals to any that holds it, and sorts them.
func mergeOverlaps(all []Interval) []Interval {
	slices.SortFunc(all, func(a, b Interval) int { return cmp.Or(a.Start.Compare(b.Start), b.End.Compare(a.End)) })
	merged := all[:1]
	for _, in := range all[1:] {
		if last := &merged[len(merged)-1]; in.Start.Before(last.End) {
			last.Count, last.Errors, last.NoDetail = last.Count+in.Count, last.Errors+in.Errors, last.NoDetail || in.NoDetail
		} else {
			merged = append(merged, in)
		}
	}
	return merged
}

// nestedByJoins returns the windows in which a join took some requests for nested spans. It does not know when those ended.
func (s *selection) nestedByJoins(ctx context.Context, sc scope) ([]ledger.Range, error) {
	if s.Kind != Served {
		return nil, nil
	}
	windows := map[time.Time]bool{}
	scanner := &scanner{Engine: s.engine, region: sc.Name, table: sums.Brief, service: s.Service, countsOnly: true}
	note := func(r *sums.Row) {
		if r.Kind == span.KindServer && r.Marks&sums.Withdrawn != 0 {
			windows[r.Window] = true
		}
	}
	for _, p := range sc.JoinedPieces(sc.from, sc.to, PerWindow) {
		if p.Record != nil && !p.OfJoins {
			continue
		}
		if err := scanner.scan(ctx, &p, func(string) func(*sums.Row) { return note }); err != nil {
			return nil, err
		}
	}
	changed := &Series{Labels: Labels{Region: sc.Name}}
	for _, start := range slices.SortedFunc(maps.Keys(windows), time.Time.Compare) {
		changed.Points = append(changed.Points, Point{Start: start})
	}
	return s.runsOf(changed, PerWindow, mark.NestedLater.Reason()), nil
}
