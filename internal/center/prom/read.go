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
	// alike is the regions of all groups that are added to this one, and in which the same hours make a series exist.
	// Unlike the groups, they stay the same while one region after another delivers.
	alike []*ledger.Region
	// shifts has the regions whose one stretch is so much later than that of the list. A rule reads each region's last deliveries.
	// If regions changed groups as they delivered, both groups' running sums would have to take in or give up a whole range.
	shifts map[string]time.Duration
}

// shiftTo reports whether another list is the group's, moved by some time.
func (g *group) shiftTo(s *selector, list []stretch) (by time.Duration, ok bool) {
	if len(list) != 1 || len(g.list) != 1 || !list[0].byDelivery || s.readsEdges() {
		return 0, slices.Equal(g.list, list)
	}
	st := g.list[0]
	by = list[0].to.Sub(st.to)
	if st.from, st.to = st.from.Add(by), st.to.Add(by); !st.fresh.IsZero() {
		st.fresh = st.fresh.Add(by)
	}
	return by, st == list[0]
}

func (src *source) groups(s *selector, g *grid, regions []*ledger.Region) (groups []group) {
	for _, r := range regions {
		list := src.stretches(s, g, r)
		i := slices.IndexFunc(groups, func(other group) bool {
			_, ok := other.shiftTo(s, list)
			return ok && !s.keeps(labelRegion) && other.regions[0].Length == r.Length
		})
		if i < 0 {
			i = len(groups)
			groups = append(groups, group{list: list, shifts: map[string]time.Duration{}})
		}
		groups[i].regions = append(groups[i].regions, r)
		groups[i].shifts[r.Name], _ = groups[i].shiftTo(s, list)
	}
	for _, r := range regions {
		own := groups[slices.IndexFunc(groups, func(g group) bool { return slices.Contains(g.regions, r) })]
		for i, other := range groups {
			if other.regions[0] == own.regions[0] || !s.keeps(labelRegion) && slices.EqualFunc(own.list, other.list, func(a, b stretch) bool {
				return a.slot == b.slot && a.known == b.known && a.since.Equal(b.since) && a.until.Equal(b.until)
			}) {
				groups[i].alike = append(groups[i].alike, r)
			}
		}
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
	src.noteWidening(s, g, r, first, last)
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
			begun := st.from
			if st.known {
				begun = clock.Later(st.from, ledger.Floor(r.First, r.Length))
				st.from, _ = r.Align(begun, st.to)
			}
			st.scale = 1 / (st.to.Sub(begun) - missing(gaps, begun, st.to)).Seconds()
		case s.mode == increase && (st.byDelivery || !st.partial):
			st.scale = float64(s.over) / float64(st.to.Sub(st.from))
		}
		since, until := st.from, st.to
		if st.byDelivery { // the same for all regions that are on time, whichever has delivered first
			since, until = clock.Earlier(since, src.instant.Add(-s.over-src.cfg.patience(r.Length))), clock.Later(until, src.instant)
		}
		st.since, st.until = ledger.Floor(since, time.Hour).Add(-time.Hour), ledger.Ceil(until, time.Hour).Add(time.Hour)
		if !math.IsInf(st.scale, 0) {
			list = append(list, st)
		}
	}
	return list
}

// noteWidening says so if a selector asks for times within steps that are no longer kept in parts.
func (src *source) noteWidening(s *selector, g *grid, r *ledger.Region, from, to time.Time) {
	for _, run := range r.CoarseRuns(from, to) {
		cuts := func(slot time.Time) bool {
			end := ledger.Ceil(slot, r.Length).Add(-src.movedBack(s, r))
			return len(query.Widened(r, []ledger.CoarseRun{run}, 0, end, end.Add(-s.over.Round(r.Length)))) > 0
		}
		if s.matrix || s.over == 0 && s.mode != total || s.metrics[0].dialect == nil || slices.ContainsFunc(g.slots, cuts) { // the first three read single windows
			src.note(&src.infos, api.Warnings(query.Coverage{Notes: query.Widened(r, []ledger.CoarseRun{run}, query.PerWindow)})...)
		}
	}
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
		q.Brought, q.Shifts = s.brought(stretch{unshown: st.unshown}), g.shifts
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
		// Newer models are left for the next run. A long range needs blocks, which hold them, but they hardly matter to it.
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
	if len(q.MatchDimensions) == 0 { // or spans that a filter cannot judge may yet make a group's stretches unknown
		g.regions = g.alike
	}
	q.CountsOnly, q.Unmarked, q.ModelsTo, q.Shifts = true, true, time.Time{}, nil
	// A rule over all services reads each of its few hours by itself, so that it need not read them all again when an hour begins.
	const longestSplit = 5 * time.Hour
	since, until := g.list[0].since, g.list[len(g.list)-1].until
	part := until.Sub(since)
	if q.Service == "" && part <= longestSplit {
		part = time.Hour
	}
	for ; since.Before(until); since = since.Add(part) {
		if err := read(since, since.Add(part), time.Hour, func(t *track, points []query.Point) { t.hours = append(t.hours, points...) }); err != nil {
			return nil, err
		}
	}
	return all, nil
}

type piece struct {
	from, to time.Time
	step     time.Duration // 0 is the whole piece
}

// pieces covers stretches with the longest steps that cut through none of their
// ends, since longer steps read blocks in place of windows.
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
