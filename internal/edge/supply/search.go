package supply

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tracefold/internal/edge/ring"
	"tracefold/internal/node/coord"
	"tracefold/internal/span"
	"tracefold/internal/span/exact"
	"tracefold/internal/span/search"
)

const (
	// maxUndecided is how many traces may wait for the center to look at their spans in other regions.
	maxUndecided = 4096
	// checkedAtOnce is how many traces are gathered together to see whether they match.
	checkedAtOnce = 64
	// siftedAtOnce is the most traces of one scan, and maxUnlikely how many may be put off. A node sifts for at most siftTime.
	siftedAtOnce, maxUnlikely, siftTime = 4096, 1 << 16, 500 * time.Millisecond
	// After recentAfter, a search that has not found enough gives half of each step to the last seconds.
	recentAfter = 3 * time.Second
	// scanSlack is how much longer than it was given a node may take to answer.
	scanSlack = 1500 * time.Millisecond
)

// regionSearch is how far one search has come in a region. One step at a time uses it.
//
// A trace that a node finds is in one of four lists until the center is told of it, or it is known not to match.
// So all that arrived after the newest of those traces, and after every node's position, has been dealt with.
type regionSearch struct {
	*tasks
	program *search.Program
	began   int64
	stepped atomic.Int64 // when the last step began
	// The traces of the last seconds still lack spans, so the time before them is searched first.
	periods [2]period
	found   haul        // only its gaps
	doubts  []exact.Gap // for hits that could not be checked in full

	seen      map[span.TraceID]bool
	unchecked []exact.Piece // they may match
	unlikely  []exact.Piece // so may these, but the indexes say that this region lacks a span for that
	sure      []exact.Piece // they match
	undecided []exact.Piece // they do not match with this region's spans alone, but may with others'
}

// period is a time of arrival, and how far each node has searched it.
type period struct {
	after, until int64
	positions    map[string]ring.Position // by Member.ID, of those that have more to search
}

func newRegionSearch(t *tasks, program *search.Program) *regionSearch {
	s := &regionSearch{tasks: t, program: program, began: time.Now().UnixNano(), seen: map[span.TraceID]bool{}}
	settled := s.began - int64(exact.Lag)
	s.found.gaps = []exact.Gap{{}}
	s.periods = [2]period{{0, settled, map[string]ring.Position{}}, {settled, math.MaxInt64, map[string]ring.Position{}}}
	for _, m := range t.cluster.Known() {
		for _, p := range s.periods {
			p.positions[m.ID] = ring.End
		}
	}
	return s
}

// step searches for a while, and returns what is new.
func (s *regionSearch) step(ctx context.Context, step search.Step) (search.Report, []exact.Piece) {
	s.stepped.Store(time.Now().UnixNano())
	end, settled, recent := time.Now().Add(step.Within), &s.periods[0], &s.periods[1]
	if time.Since(time.Unix(0, s.began)) > recentAfter {
		s.advance(ctx, step, recent, end.Add(-step.Within/2))
	}
	s.advance(ctx, step, settled, end)
	s.advance(ctx, step, recent, end)
	slices.SortStableFunc(s.sure, newestFirst)
	hits := take(&s.sure, step.Want)
	report := search.Report{Sure: len(hits), Dropped: s.program.Dropped}
	if len(hits) < step.Want {
		hits = append(hits, take(&s.undecided, search.MaxFetch-len(hits))...)
	}
	s.describe(&report)
	return report, hits
}

func newestFirst(a, b exact.Piece) int { return cmp.Compare(b.Arrived, a.Arrived) }

// take removes up to n pieces from the front of a list.
func take(list *[]exact.Piece, n int) (taken []exact.Piece) {
	n = min(n, len(*list))
	taken, *list = (*list)[:n:n], (*list)[n:]
	return taken
}

// advance searches a period until it has enough, or until a time.
func (s *regionSearch) advance(ctx context.Context, step search.Step, p *period, end time.Time) {
	// Unlikely traces come last, but for one batch from the middle of each step: a match may always lie across regions.
	unlikelyAt := end.Add(-step.Within / 2)
	for len(s.sure) < step.Want && len(s.undecided) < maxUndecided && time.Now().Before(end) && ctx.Err() == nil {
		switch request := (scanRequest{Step: step, After: p.after, Until: p.until}); {
		case len(s.unchecked) > 0:
			s.check(ctx, step, &s.unchecked)
		case len(s.unlikely) > 0 && (len(p.positions) == 0 || len(s.unlikely) >= maxUnlikely || time.Now().After(unlikelyAt)):
			unlikelyAt = end
			s.check(ctx, step, &s.unlikely)
		case len(p.positions) > 0:
			want := step.Want - len(s.sure)
			if step.Leads&^s.program.Decisive() != 0 { // more at once, as more turn out not to match
				want = min(want+len(s.seen), siftedAtOnce)
			}
			request.Want, request.Within = (want-1)/len(p.positions)+1, time.Until(end)
			s.scan(ctx, request, p)
			s.sift(ctx, step)
		default:
			return
		}
	}
}

// scan has every node go on with a period.
func (s *regionSearch) scan(ctx context.Context, request scanRequest, p *period) {
	ctx, cancel := context.WithTimeout(ctx, request.Within+scanSlack)
	defer cancel()
	before := p.positions
	p.positions = map[string]ring.Position{} // a node that has left meanwhile is in the roll
	for _, r := range gather[ring.Scanned](ctx, s.Node, scanPath, func(m coord.Member, _ int) any {
		var asked bool
		if request.Position, asked = before[m.ID]; !asked {
			return nil
		}
		return request
	}) {
		if _, asked := before[r.member.ID]; !asked {
			continue
		}
		if r.err != nil {
			s.silent.Add(silence{request.Search, r.member.ID}, struct{}{})
			s.found.gaps = append(s.found.gaps, s.roll.silent(r.member))
			for _, p := range s.periods {
				delete(p.positions, r.member.ID)
			}
			continue
		}
		if s.found.note(r.member, r.header.Since, r.header.Gaps); !r.header.Done {
			p.positions[r.member.ID] = r.header.Next
		}
		for i, hit := range r.pieces {
			if !s.seen[hit.Trace] && i < r.header.Sure {
				s.sure = append(s.sure, hit)
			} else if !s.seen[hit.Trace] {
				s.unchecked = append(s.unchecked, hit)
			}
			s.seen[hit.Trace] = true
		}
	}
}

// sift puts off the unchecked traces that seem to lack a span for one side of the query. That only orders the work, and decides nothing.
func (s *regionSearch) sift(ctx context.Context, step search.Step) {
	if len(s.unchecked) == 0 || len(s.seen) <= checkedAtOnce {
		return
	}
	request, has := siftRequest{step.Sought, step.FetchOf(s.unchecked)}, make([]search.Sets, len(s.unchecked))
	request.Traces.From += int64(exact.FollowFor - exact.Lag)
	request.Traces.To -= int64(exact.FollowFor - exact.Lag)
	ctx, cancel := context.WithTimeout(ctx, 2*siftTime)
	defer cancel()
	for _, r := range gather[[]search.Sets](ctx, s.Node, siftPath, func(m coord.Member, _ int) any {
		if s.silent.Contains(silence{step.Search, m.ID}) {
			return nil
		}
		return request
	}) {
		for i, sets := range r.header[:min(len(r.header), len(has))] {
			has[i] |= sets
		}
	}
	hits := take(&s.unchecked, len(has))
	for i, hit := range hits {
		if s.program.MayMatch(has[i]) {
			s.unchecked = append(s.unchecked, hit)
		} else {
			s.unlikely = append(s.unlikely, hit)
		}
	}
}

// check gathers the region's spans of the first traces of a list, and decides what it can.
func (s *regionSearch) check(ctx context.Context, step search.Step, list *[]exact.Piece) {
	leave, err := enter(ctx, s.fetching)
	if err != nil {
		return
	}
	defer leave()
	hits := take(list, checkedAtOnce)
	found := s.fetch(ctx, step.FetchOf(hits))
	parts := map[span.TraceID][]exact.Piece{}
	for _, p := range found.pieces {
		parts[p.Trace] = append(parts[p.Trace], p)
	}
	if found.late || s.pacer.run(ctx, func() {
		for _, hit := range hits {
			s.decide(hit, parts[hit.Trace], step.Leads, found.gaps[1:])
		}
	}) != nil {
		*list = append(*list, hits...)
	}
}

func (s *regionSearch) decide(hit exact.Piece, parts []exact.Piece, leads search.Sets, gaps []exact.Gap) {
	var t search.Trace
	var marks exact.Marks
	for _, p := range parts {
		s.program.Add(&t, p, search.AllSets)
		marks |= p.Marks
	}
	switch {
	case len(s.program.Select(&t)) > 0:
		if i := slices.IndexFunc(parts, func(p exact.Piece) bool { return p.Arrived == hit.Arrived && len(p.OTLP) <= ring.MaxHitBytes }); i >= 0 {
			hit.OTLP = slices.Clone(parts[i].OTLP) // for the center to show while it fetches the rest
		}
		s.sure = append(s.sure, hit)
		return
	case marks&exact.Truncated != 0:
		s.doubts = search.AddDoubts(s.doubts, hit, search.TooLarge(hit))
	case t.Broken() || t.Has()&leads&^s.program.Lowest() != 0:
		s.undecided = append(s.undecided, hit)
	}
	s.doubts = search.AddDoubts(s.doubts, hit, gaps...)
}

// describe says in a report what has been searched.
func (s *regionSearch) describe(r *search.Report) {
	settled, recent := s.periods[0], s.periods[1]
	r.Gaps = fewer(slices.Concat(s.found.gaps, s.doubts, s.roll.departed(s.found.gaps[0].To)))
	r.Searched = search.Searched{Settled: settled.until, Until: s.began}
	for _, position := range settled.positions {
		r.Searched.Lacks(min(position.Arrival, settled.until))
	}
	if len(recent.positions) > 0 {
		r.Searched.Lacks(s.began)
	}
	waiting := slices.Concat(s.unchecked, s.unlikely, s.sure, s.undecided)
	for _, hit := range waiting {
		r.Searched.Lacks(hit.Arrived)
	}
	r.Done = len(settled.positions)+len(recent.positions)+len(waiting) == 0
}
