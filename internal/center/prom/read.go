package prom

import (
	"context"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

const day = 24 * time.Hour

// stretch is the windows that make up one region's value in one slot.
type stretch struct {
	slot     int
	from, to time.Time
	scale    float64 // of each span
	// known is false before the region's first window, where no spans does not mean no traffic.
	known bool
	// A series exists, if only as a zero, if it has spans in the hours from since to until.
	since, until time.Time
}

// group is regions that are read as one, since they are added up and have the same stretches.
type group struct {
	regions []*ledger.Region
	list    []stretch
}

func (src *source) groups(s *selector, g *grid, regions []*ledger.Region) (groups []group) {
	limit := src.deliveredByAll(s, regions)
	for _, r := range regions {
		list := src.stretches(s, g, r, limit)
		i := slices.IndexFunc(groups, func(other group) bool { return !s.keeps(labelRegion) && slices.Equal(other.list, list) })
		if i < 0 {
			i = len(groups)
			groups = append(groups, group{list: list})
		}
		groups[i].regions = append(groups[i].regions, r)
	}
	return groups
}

// deliveredByAll is where a graph of a sum over regions ends: past it, the sum
// would dip only because some regions are a few seconds behind the others. So
// would the service graph, whose callers may be in any region.
func (src *source) deliveredByAll(s *selector, regions []*ledger.Region) time.Time {
	limit := time.Unix(1<<40, 0)
	for _, r := range regions {
		if next := src.delivered(s, r); (!s.keeps(labelRegion) || next.Before(r.Next)) && src.instant.IsZero() && src.onTime(r) {
			limit = clock.Earlier(limit, next)
		}
	}
	return limit
}

// stretches leaves out the slots whose window is a gap, or ends after limit. Both
// ends of the rest are in rising order.
func (src *source) stretches(s *selector, g *grid, r *ledger.Region, limit time.Time) (list []stretch) {
	ends := src.ends(s, g, r)
	first, last := src.since(s, ends[0], r), ends[len(ends)-1]
	src.warn(s, r, first, last)
	gaps := r.Gaps(first, last, false)
	for slot, to := range ends {
		if missing(gaps, to.Add(-r.Length), to) > 0 || to.After(limit) {
			continue
		}
		st := stretch{slot: slot, from: src.since(s, to, r), to: to, scale: 1, known: to.After(r.First) || s.mode == total && to.Equal(r.First)}
		switch s.mode {
		case rate:
			if st.known {
				st.from = clock.Later(st.from, ledger.Floor(r.First, r.Length))
			}
			st.scale = 1 / (to.Sub(st.from) - missing(gaps, st.from, to)).Seconds()
		case increase:
			st.scale = float64(s.over) / float64(to.Sub(st.from))
		}
		st.since, st.until = ledger.Floor(st.from, time.Hour).Add(-time.Hour), ledger.Ceil(to, time.Hour).Add(time.Hour)
		list = append(list, st)
	}
	return list
}

// since returns where the stretch that ends at a time starts. All of a query's counters
// start at the midnight before the earliest window that it can show, so it never sees a reset.
func (src *source) since(s *selector, to time.Time, r *ledger.Region) time.Time {
	if s.mode == total {
		first := ledger.Ceil(src.earliest, r.Length).Add(-r.Length)
		if !src.instant.IsZero() && src.onTime(r) {
			first = first.Add(-max(ledger.Ceil(src.instant, r.Length).Sub(src.joined(r)), 0))
		}
		return ledger.Ceil(ledger.Floor(first, day), r.Length)
	}
	return to.Add(-max(s.over.Round(r.Length), r.Length))
}

// missing returns how much of a range is in gaps.
func missing(gaps []ledger.Range, from, to time.Time) (d time.Duration) {
	for _, gap := range gaps {
		d += max(clock.Earlier(gap.End, to).Sub(clock.Later(gap.Start, from)), 0)
	}
	return d
}

// track is one series of one group.
type track struct {
	query.Labels
	points []query.Point // no stretch begins or ends inside one
	hours  []query.Point // those with spans
}

// tracks reads what a group's stretches need.
func (src *source) tracks(ctx context.Context, s *selector, q query.SumsQuery, g group) ([]*track, error) {
	var all []*track
	byLabels := map[query.Labels]*track{}
	read := func(from, to time.Time, step time.Duration, add func(*track, []query.Point)) error {
		q.From, q.To, q.Step = from, to, step
		series, err := src.Sums(ctx, g.regions, q)
		for _, found := range series {
			t := byLabels[found.Labels]
			if t == nil {
				t = &track{Labels: found.Labels}
				all = append(all, t)
				byLabels[t.Labels] = t
			}
			if step == 0 {
				found.Points[0].Start = from
			}
			add(t, found.Points)
		}
		return err
	}
	for _, p := range pieces(g.list) {
		if err := read(p.from, p.to, p.step, func(t *track, points []query.Point) { t.points = append(t.points, points...) }); err != nil {
			return nil, err
		}
	}
	if s.positive || len(g.list) == 0 {
		return all, nil
	}
	q.CountsOnly = true
	err := read(g.list[0].since, g.list[len(g.list)-1].until, time.Hour, func(t *track, points []query.Point) { t.hours = points })
	return all, err
}

type piece struct {
	from, to time.Time
	step     time.Duration // 0 is the whole piece
}

// pieces covers stretches with the longest steps that cut through none of their
// ends, since longer steps read roll-ups in place of windows.
func pieces(list []stretch) (all []piece) {
	for len(list) > 0 {
		cuts, n := []time.Time{list[0].from, list[0].to}, 1
		for ; n < len(list) && !list[n].from.After(list[n-1].to); n++ {
			cuts = append(cuts, list[n].from, list[n].to)
		}
		slices.SortFunc(cuts, time.Time.Compare)
		cuts = slices.CompactFunc(cuts, time.Time.Equal)
		list = list[n:]
		// The first may be far longer than the rest: it is all that a counter had before.
		all = append(all, piece{cuts[0], cuts[1], 0})
		if cuts = cuts[1:]; len(cuts) == 1 {
			continue
		}
		var step int64
		for _, t := range cuts {
			step = gcd(step, max(t.UnixMilli(), 0))
		}
		if len(cuts) == 2 {
			step = 0
		}
		all = append(all, piece{cuts[0], cuts[len(cuts)-1], time.Duration(step) * time.Millisecond})
	}
	return all
}
