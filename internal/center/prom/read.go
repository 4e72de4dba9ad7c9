package prom

import (
	"context"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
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
	// partial means that it has a value if any of its windows is delivered, and not only if its last is.
	partial bool
	// byDelivery means that it is the spans that those windows' models brought, for any window.
	byDelivery bool
	// withLost means that a rate has the spans of lost windows, since some are new to a rule, which must see every span.
	withLost bool
	// fresh is where the models begin that are new to a rule's rate. It is zero for an increase.
	fresh time.Time
	// read is set for calls. It is the end of the windows that the rule's last run read.
	read time.Time
	// unshown leaves out the calls that runs were shown before their turn.
	unshown bool
}

// group is regions that are read as one, since they are added up and have the same stretches.
type group struct {
	regions []*ledger.Region
	list    []stretch
}

func (src *source) groups(s *selector, g *grid, regions []*ledger.Region) (groups []group) {
	for _, r := range regions {
		list := src.stretches(s, g, r)
		i := slices.IndexFunc(groups, func(other group) bool { return !s.keeps(labelRegion) && slices.Equal(other.list, list) })
		if i < 0 {
			i = len(groups)
			groups = append(groups, group{list: list})
		}
		groups[i].regions = append(groups[i].regions, r)
	}
	return groups
}

// stretches leaves out the slots whose window is a gap. Both ends of the rest are in rising order.
func (src *source) stretches(s *selector, g *grid, r *ledger.Region) []stretch {
	var all []stretch
	if st, ok := src.byDelivery(s, r); ok {
		all = []stretch{st}
	} else {
		for slot, to := range src.ends(s, g, r) {
			all = append(all, stretch{slot: slot, from: src.since(s, to, r), to: to})
		}
	}
	if st, next := &all[0], src.delivered(s, r); src.reachesAhead(s, r, st.to) && st.to.After(next) && st.from.Before(next) {
		src.note(&src.warnings, api.Warnings(query.Coverage{Gaps: []ledger.Range{{Region: r.Name, Start: next, End: st.to, State: ledger.Pending}}})...)
		st.to, st.partial = next, true
	}
	first, last := all[0].from, all[len(all)-1].to
	src.warn(s, r, first, last)
	if s.mode == total { // a counter may start at any time, so only those at which it is read matter
		src.warnOfHistory(r, all[0].to)
	} else {
		src.warnOfHistory(r, first)
	}
	if filled := clock.Earlier(s.filled[r], s.filling[r]); !all[0].byDelivery && last.After(filled) && filled.Before(src.delivered(s, r)) {
		src.note(&src.warnings, stillFilling(r, filled))
	}
	gaps, list := r.Gaps(first, last, false), all[:0]
	if src.outagesAsGaps {
		gaps = append(gaps, r.Outages(first, last)...)
	}
	for _, st := range all {
		if !g.shows(s, r, st.slot) || !st.partial && missing(gaps, st.to.Add(-1), st.to) > 0 || st.partial && missing(gaps, st.from, st.to) == st.to.Sub(st.from) {
			continue
		}
		st.scale, st.known = 1, st.to.After(r.First) && !st.onlyJoins() || s.mode == total && st.to.Equal(r.First)
		switch {
		case s.mode == rate:
			if st.known {
				st.from = clock.Later(st.from, ledger.Floor(r.First, r.Length))
			}
			st.scale = 1 / (st.to.Sub(st.from) - missing(gaps, st.from, st.to)).Seconds()
		case s.mode == increase && (st.byDelivery || !st.partial):
			st.scale = float64(s.over) / float64(st.to.Sub(st.from))
		}
		st.since, st.until = ledger.Floor(st.from, time.Hour).Add(-time.Hour), ledger.Ceil(st.to, time.Hour).Add(time.Hour)
		if !math.IsInf(st.scale, 0) {
			list = append(list, st)
		}
	}
	return list
}

// reachesAhead reports whether a rate has one range, such as today, whose end cannot have been delivered yet.
func (src *source) reachesAhead(s *selector, r *ledger.Region, end time.Time) bool {
	return s.mode != total && (s.node.Timestamp != nil || !src.graph && !s.inSubquery) && (src.onTime(r) || end.After(src.now.Add(r.Length+time.Minute)))
}

// since returns where the stretch that ends at a time starts. All of a query's counters
// start at the midnight before the earliest window that it can show, so it never sees a reset.
func (src *source) since(s *selector, to time.Time, r *ledger.Region) time.Time {
	if s.mode != total {
		from, _ := r.Align(to.Add(-s.windows(r)), to)
		return from
	}
	first, _ := r.Align(src.earliest.Add(-1), to)
	var back time.Duration
	for _, other := range src.selectors {
		if _, reads := other.filled[r]; reads {
			back = max(back, src.movedBack(other, r))
		}
	}
	return ledger.Ceil(ledger.Floor(first.Add(-back), day), r.Length)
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

// withdraw takes calls out of the last point.
func (t *track) withdraw(less query.Point) {
	if len(t.points) > 0 {
		t.points[len(t.points)-1].Withdraw(&less.Value)
	}
}

// tracks reads what a group's stretches need.
func (src *source) tracks(ctx context.Context, s *selector, m *metric, q query.SumsQuery, g group) ([]*track, error) {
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
	if len(g.list) == 0 {
		return nil, nil
	}
	add := func(t *track, points []query.Point) { t.points = append(t.points, points...) }
	q.WithoutLost = s.mode == rate && !g.list[0].withLost
	st, withdrawn := g.list[0], map[query.Labels]query.Point{} // from the calls that earlier runs saw
	if st.byDelivery {
		q.Brought = s.brought(stretch{unshown: st.unshown})
		usual := q
		q.Brought, q.ModelsFrom, q.ModelsTo = s.brought(st), st.from, st.to
		whole := q
		caughtUp, err := src.caughtUp(ctx, s, m, g)
		// readLate gives the tracks the late spans of the models from a window on, of the services that have caught up or of the others.
		readLate := func(first time.Time, ofCaughtUp bool) error {
			q = among(whole, caughtUp, ofCaughtUp)
			q.ModelsFrom = first
			return read(time.Time{}, st.from, 0, func(t *track, late []query.Point) {
				late[0].Start = st.from
				add(t, late)
			})
		}
		if err == nil {
			err = readLate(st.from, false)
		}
		if err == nil && len(caughtUp) > 0 {
			err = readLate(st.fresh, true)
		}
		if q = whole; err == nil && s.readsEdges() {
			q.Withdrawals = true
			err = read(time.Time{}, st.from, 0, func(t *track, less []query.Point) { withdrawn[t.Labels] = less[0] })
		}
		if err == nil {
			err = src.keepSteady(ctx, usual, g, withdrawn)
		}
		if err == nil {
			err = src.keepToRange(ctx, s, usual, g, withdrawn)
		}
		// Newer models are left for the next run. A long range needs roll-ups, which hold them, but they hardly matter to it.
		if q.ModelsFrom = st.from.Add(-span.MaxEarly - g.regions[0].Length); st.to.Sub(st.from) > time.Hour {
			q.ModelsTo = time.Time{}
		}
		if q.Withdrawals, q.Brought = false, whole.Brought; err != nil {
			return nil, err
		}
	}
	for _, p := range pieces(g.list) {
		if err := read(p.from, p.to, p.step, add); err != nil {
			return nil, err
		}
	}
	for labels, less := range withdrawn {
		byLabels[labels].withdraw(less)
	}
	if s.positive {
		return all, nil
	}
	q.CountsOnly, q.ModelsTo = true, time.Time{}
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
