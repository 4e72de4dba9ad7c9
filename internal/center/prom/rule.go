package prom

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// mayBeRule reports whether a selector is one that a rule counts by delivery.
func (src *source) mayBeRule(s *selector) bool {
	return !src.instant.IsZero() && !s.isLive() && s.mode != total && s.offset == 0 && !s.inSubquery && s.node.Timestamp == nil
}

// callsOf is how a rule reads a region's calls.
type callsOf struct {
	ledger.Turns
	then ledger.Sighting // what the last run had
}

// byDelivery returns the stretch of windows whose models make up a rate at the present: its range's worth, and any that
// the last run did not read. Their late spans count too. It reports false for any other selector.
func (src *source) byDelivery(s *selector, r *ledger.Region) (st stretch, ok bool) {
	if !src.mayBeRule(s) || r.Epoch == 0 || src.overdue(r, src.instant) {
		return st, false
	}
	delivered, regular := src.delivered(s, r), src.onSchedule(r)
	to := clock.Earlier(ledger.Ceil(src.instant, r.Length), delivered)
	from, newest := to.Add(-s.windows(r)), to.Add(-r.Length)

	// A question that names a delivered window gets exactly that, unless it is a rule's. A time inside the newest one names none.
	// A script can ask about each window's end on a schedule too, so that alone only brings back what its last answer lacked.
	isRule := src.ruler || src.instant.After(delivered) || (regular || src.wasOnSchedule(r)) && !ledger.Floor(src.instant, r.Length).Equal(src.instant)
	inNewest := src.instant.After(delivered.Add(-r.Length)) && src.instant.Before(delivered)
	last := src.runBefore(r, r.Length)
	if isRule {
		last = new(src.lastRun(r))
	}
	read, then := to, src.seen(r, src.Moment(src.now)) // by the last run
	if last != nil && (isRule || inNewest || regular || src.punctual(r, *last, r.Length) && !src.repeated()) {
		then = src.seen(r, last.Moment)
		if read = clock.Earlier(then.Next, ledger.Ceil(last.Asked, r.Length)); s.readsEdges() {
			read = clock.Earlier(read, then.Joined)
		}
	}
	unread := read
	if s.readsEdges() {
		turns := r.Turns(src.cfg.patience(r.Length), r.Length+slack(r))
		s.calls[r], unread = callsOf{turns, then}, clock.Earlier(read, turns.First(then))
	}
	if !src.onTime(r) && !unread.Before(r.Next) || !isRule && !inNewest && !unread.Before(from) && !src.instant.After(s.filled[r]) {
		return st, false
	}
	st = stretch{from: clock.Earlier(from, unread), to: to, byDelivery: true, partial: true}
	if s.readsEdges() {
		if st.read = read; src.onTime(r) { // if it has nothing new, its last range stands
			st.read = clock.Earlier(read, newest)
		}
	}
	if s.mode == rate {
		st.fresh = clock.Earlier(unread, newest)
		st.withLost = r.AddsToLost(st.fresh, to)
	}
	src.note(&src.infos, fmt.Sprintf("%s is shown by delivery: the models of the windows from %s to %s, with their late spans",
		r.Name, st.from.Format(time.RFC3339), to.Format(time.RFC3339)))
	return st, true
}

// onlyJoins reports whether the last run read all of a stretch's windows, so that it has only the calls that were joined since.
func (st stretch) onlyJoins() bool { return st.byDelivery && !st.to.After(st.read) }

// brought gives each delivery the joins whose turn it is.
func (s *selector) brought(st stretch) query.Brought {
	if !s.readsEdges() {
		return nil
	}
	return func(r *ledger.Region, first, end, from, to time.Time) []ledger.Piece {
		calls := s.calls[r]
		switch {
		case st.onlyJoins():
			return calls.Since(calls.then, first, end, from, to)
		case st.unshown:
			return calls.Unshown(calls.then, first, end, from, to)
		}
		return calls.Brought(first, end, from, to)
	}
}

// showedAny reports whether runs were shown any of a stretch's calls before their turn.
func (s *selector) showedAny(regions []*ledger.Region, st stretch) bool {
	return s.readsEdges() && !st.onlyJoins() && slices.ContainsFunc(regions, func(r *ledger.Region) bool {
		return s.calls[r].Shown(s.calls[r].then, st.from, st.to)
	})
}

// busiest is tracks, but for the increase of a counter at the present. A rule may get more models than its range holds, and their mean would
// shrink a burst. So each series has the most that any range's worth of them had: the worst of the runs that were missed.
func (src *source) busiest(ctx context.Context, s *selector, m *metric, rows *rows, g group) ([]*track, error) {
	q := rows.SumsQuery
	length := s.windows(g.regions[0])
	if s.mode != increase || m.kind != "counter" || len(g.list) == 0 || !g.list[0].byDelivery || g.list[0].to.Sub(g.list[0].from) <= length {
		return src.tracks(ctx, s, m, q, g)
	}
	worth := func(series []*track) (n float64) {
		for _, t := range series {
			for _, p := range t.points {
				n += max(t.Weight, 1) * float64([...]uint64{calls: p.Count, failures: p.Errors}[m.measure])
			}
		}
		return n
	}
	var order []query.Labels
	known := map[query.Labels]bool{}
	read := func(run stretch) (map[query.Labels][]*track, error) {
		tracks, err := src.tracks(ctx, s, m, q, group{g.regions, []stretch{run}, g.alike, g.shifts})
		bySeries := map[query.Labels][]*track{}
		for _, t := range tracks {
			key := rows.series(t.Labels)
			if !known[key] {
				known[key], order = true, append(order, key)
			}
			bySeries[key] = append(bySeries[key], t)
		}
		return bySeries, err
	}
	whole, best := &g.list[0], map[query.Labels][]*track{}
	for run := *whole; !run.from.Add(length).After(whole.to); run.from = run.from.Add(g.regions[0].Length) {
		run.to = run.from.Add(length)
		bySeries, err := read(run)
		// What runs were shown while a region was overdue was not missed. The newest range has it all the same, or steady calls would dip.
		var unshown map[query.Labels][]*track
		if again := run; err == nil && run.to.Before(whole.to) && s.showedAny(g.regions, run) {
			again.unshown = true
			unshown, err = read(again)
		}
		if err != nil {
			return nil, err
		}
		for key, series := range bySeries {
			if unshown != nil && worth(unshown[key]) < worth(series) {
				series = unshown[key]
			}
			if best[key] == nil || worth(series) > worth(best[key]) {
				best[key] = series
			}
		}
	}
	whole.scale = float64(s.over) / float64(length)
	var all []*track
	for _, key := range order {
		all = append(all, best[key]...)
	}
	return all, nil
}
