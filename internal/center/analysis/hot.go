package analysis

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tracefold/internal/center/query"
	"tracefold/internal/model/stacks"
)

// usage is a profile, with what it takes to compare it with another.
type usage struct {
	*query.Profile
	samples  uint64
	cores    float64
	requests float64 // served each second
}

func (s *Server) usage(ctx context.Context, q query.ProfileQuery) (*usage, error) {
	p, err := s.engine.Profile(ctx, q)
	if err != nil {
		return nil, err
	}
	all, err := s.deliveries(ctx, q.Filter)
	if err != nil {
		return nil, err
	}
	q.Type = p.Type
	regions, err := inEach(ctx, all, func(ctx context.Context, d delivery) (u usage, _ error) {
		requests := query.SumsQuery{Filter: q.Filter, CountsOnly: true}
		requests.Kind = query.Served
		tallies, err := d.tallies(ctx, s.points, requests)
		for _, t := range tallies {
			u.requests += t.rate
		}
		if err == nil {
			u.cores, err = s.cores(ctx, d, q)
		}
		return u, err
	})
	u := &usage{Profile: p}
	for _, region := range regions {
		u.cores, u.requests = u.cores+region.cores, u.requests+region.requests
	}
	return u, err
}

// cores is a region's time for each second of its whole windows. Of those it takes only the ones between
// the first and the last with a profile, unless they are the range's own: a version starts and stops mid-window.
func (s *Server) cores(ctx context.Context, d delivery, q query.ProfileQuery) (float64, error) {
	q.Filter = d.only(q.Filter)
	p, err := s.engine.Profile(ctx, q)
	if err != nil || len(d.whole) == 0 {
		return 0, err
	}
	if !p.From.IsZero() {
		p.From, p.To = d.align(p.From, p.To)
	}
	if p.From.After(d.whole[0].From) || p.From.Equal(d.First) {
		_, p.From = d.align(p.From, p.From.Add(1))
	}
	if p.To.Before(d.whole[len(d.whole)-1].To) {
		p.To, _ = d.align(p.To.Add(-1), p.To)
	}
	var cores float64
	runs := d.whole.within(interval{p.From, p.To})
	for _, run := range runs {
		q.Filter = run.in(q.Filter)
		if p, err = s.engine.Profile(ctx, q); err != nil {
			return 0, err
		}
		for version, nanos := range p.Versions {
			if q.Version == "" || version == q.Version {
				cores += float64(nanos) / 1e9 / runs.seconds()
			}
		}
	}
	return cores, nil
}

// costlierFunction is by how much a function's time for each request must rise: by a ratio, and by a share of what the whole service took.
var costlierFunction = threshold{1.25, 0.05}

// hottest returns the function whose share of the time, with what it calls, grew most. It is nil unless there are
// samples enough to be sure, and it costs each request more. If a function of its size has gone, it may be
// that one by another name, so then the whole service must cost more too.
func hottest(all []*function, root *frame, before, now *usage) *function {
	const nearly = 0.9
	if before.samples == 0 || now.samples == 0 {
		return nil
	}
	costlier := 1.0
	if before.cores > 0 && now.cores > 0 {
		costlier = now.cores / before.cores
	}
	if before.requests > 0 && now.requests > 0 {
		costlier *= before.requests / now.requests
	}
	var gone float64             // the most that such a function had
	left := map[string]float64{} // what they had, by their names without a package
	for _, f := range all {
		if f.Total < f.TotalBefore/2 {
			gone, left[baseName(f.Name)] = max(gone, f.TotalBefore-f.Total), left[baseName(f.Name)]+f.TotalBefore-f.Total
		}
	}
	growth := func(f *function) float64 {
		was := min(f.TotalBefore+left[baseName(f.Name)], 1)
		_, most := sigmas(3).shareBounds(was, float64(before.samples))
		least, _ := sigmas(3).shareBounds(f.Total, float64(now.samples))
		renamed := gone >= (f.Total-was)/2 && costlier-1 < (costlier*f.Total-was)/2
		// A share near the whole has little room to grow. It is then enough that the rest's share falls by a third.
		leastGrowth := min(costlierFunction.difference, (1-was)/3)
		if f.Total-was < leastGrowth || least-most <= leastGrowth/2 || !costlierFunction.passed(was, costlier*f.Total) || renamed {
			return 0
		}
		return f.Total - was
	}
	var most float64
	for _, f := range all {
		most = max(most, growth(f))
	}
	// Its callers and callees grow nearly as much. It is the outermost that had about nothing, or else the innermost.
	hot := slices.DeleteFunc(slices.Clone(all), func(f *function) bool { return growth(f) == 0 || growth(f) < nearly*most })
	var found *function
	for level := root.Children; len(level) > 0; {
		var below []*frame
		for _, fr := range level {
			below = append(below, fr.Children...)
			if i := slices.IndexFunc(hot, func(f *function) bool { return f.Name == fr.Name }); i >= 0 {
				if found = hot[i]; found.TotalBefore < leastFrame*10 {
					return found
				}
				hot = slices.Delete(hot, i, i+1)
			}
		}
		level = below
	}
	return found
}

func baseName(function string) string {
	if name, line := splitLine(function); line > 0 {
		return name
	}
	return function[strings.LastIndexAny(function, "./:")+1:]
}

// splitLine returns a function's name without the line number that it ends in, and that number or 0.
func splitLine(function string) (name string, line int) {
	i := strings.LastIndexByte(function, ':')
	if line, err := strconv.Atoi(function[i+1:]); i > 0 && err == nil {
		return function[:i], line
	}
	return function, 0
}

// moves is the present names of the baseline's functions that have only moved to another line.
type moves map[string]string

func (m moves) name(former string) string { return cmp.Or(m[former], former) }

// movesOf pairs a name's lines that are gone with its new ones, in order, if they are as many.
func movesOf(now, before *stacks.Merger) moves {
	const was, is = 1, 2
	in := map[string]int{}
	for side, m := range map[int]*stacks.Merger{was: before, is: now} {
		for _, f := range m.Functions() {
			in[f.Name] |= side
		}
	}
	lines := [...]map[string][]int{was: {}, is: {}, was | is: {}}
	for function, sides := range in {
		if name, line := splitLine(function); line > 0 {
			lines[sides][name] = append(lines[sides][name], line)
		}
	}
	all := moves{}
	for name, gone := range lines[was] {
		if added := slices.Sorted(slices.Values(lines[is][name])); len(added) == len(gone) {
			for i, line := range slices.Sorted(slices.Values(gone)) {
				all[fmt.Sprint(name, ":", line)] = fmt.Sprint(name, ":", added[i])
			}
		}
	}
	return all
}
