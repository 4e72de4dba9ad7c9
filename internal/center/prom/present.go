package prom

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// The present is never delivered yet, and the last windows may still wait for late spans. A graph
// ends before those. A rule counts what was delivered since its last run. See journal/rules-at-the-present.md.

// slowDelivery is how much slower than the next a delivery must be, to assume that a rule with a delay of its own missed it on another node.
const slowDelivery = 5 * time.Second

// UnusualGaps leaves out the windows that are on their ordinary way. A pending gap starts where the region's deliveries stopped.
func (s *Server) UnusualGaps(ctx context.Context, gaps []ledger.Range) (unusual []ledger.Range, _ error) {
	regions, err := s.data.Regions(ctx)
	for _, gap := range gaps {
		if i := slices.IndexFunc(regions, func(r query.Region) bool { return r.Name == gap.Region }); i >= 0 && gap.State == ledger.Pending {
			if gap.Start = regions[i].Next; !s.cfg.overdue(s.data.Now(), gap.Start, regions[i].Window) {
				continue
			}
		}
		unusual = append(unusual, gap)
	}
	return unusual, err
}

// Unheard returns a line for each run of a filter's windows that is lost or overdue. Real traces come over the same link, so the center may lack theirs.
func (s *Server) Unheard(ctx context.Context, f query.Filter) ([]string, error) {
	f.Kind = "" // of a real trace, not of a span
	coverage, err := s.data.Coverage(ctx, f)
	if err != nil {
		return nil, err
	}
	gaps, err := s.UnusualGaps(ctx, slices.DeleteFunc(coverage.Gaps, func(gap ledger.Range) bool { return gap.State == ledger.Expired }))
	return api.Warnings(query.Coverage{Gaps: gaps}), err
}

// overdue reports whether a window that is not delivered should have been by now.
func (c Config) overdue(now, start time.Time, length time.Duration) bool {
	return now.Sub(start) > c.patience(length)
}

// patience is the age of a window's start at which it becomes overdue.
func (c Config) patience(length time.Duration) time.Duration { return 2*length + 3*c.Grace }

func (src *source) overdue(r *ledger.Region, start time.Time) bool {
	return src.cfg.overdue(src.now, start, r.Length)
}

// onTime reports whether a region's next window is still on its ordinary way.
func (src *source) onTime(r *ledger.Region) bool { return r.Epoch > 0 && !src.overdue(r, r.Next) }

// seen returns how far a rule could read a region at a moment. Calls wait for every region's windows, until those are overdue.
func (src *source) seen(r *ledger.Region, m ledger.Moment) ledger.Sighting {
	return src.Seen(r, m, src.cfg.patience(r.Length))
}

// delivered returns the end of the region's windows that a selector may read.
func (src *source) delivered(s *selector, r *ledger.Region) time.Time {
	if s.readsEdges() {
		return src.seen(r, src.Moment(src.now)).Joined
	}
	return r.Next
}

// findFilled sets s.filled, s.filling and s.late, for a query that looks no further than last.
func (src *source) findFilled(ctx context.Context, s *selector, last time.Time) error {
	s.filled, s.filling, s.late = map[*ledger.Region]time.Time{}, map[*ledger.Region]time.Time{}, map[*ledger.Region]*query.Lateness{}
	var latest time.Duration
	for _, r := range src.regions(s) {
		s.filled[r], s.filling[r] = src.delivered(s, r), r.Next
		if len(s.metrics) == 0 || s.metrics[0].dialect == nil || r.Epoch == 0 || !last.After(r.Next.Add(-query.LateReach)) {
			continue
		}
		s.late[r] = src.lateness(s, r)
		late, err := s.late[r].Longest(ctx, r.Next)
		if err != nil {
			return err
		}
		s.filled[r] = clock.Earlier(s.filled[r], r.Next.Add(-late))
		filling, err := s.late[r].Filling(ctx)
		if err != nil {
			return err
		}
		for _, d := range filling {
			s.filling[r] = clock.Earlier(s.filling[r], r.Next.Add(-d))
		}
		if src.onTime(r) {
			latest = max(latest, late)
		}
	}
	// A late callee moves its call out of the caller's region, so that one's windows are no more whole than its own.
	for r, filled := range s.filled {
		if s.readsEdges() && latest > 0 && src.onTime(r) {
			s.filled[r] = clock.Earlier(filled, ledger.Floor(r.Next.Add(-latest), r.Length))
		}
	}
	return nil
}

// lateness returns that of a selector's services.
func (src *source) lateness(s *selector, r *ledger.Region) *query.Lateness {
	rows := s.services(s.metrics[0])
	q := rows.SumsQuery
	if s.keeps(rows.service) || !src.instant.IsZero() {
		q.By = query.ByService // a graph of a sum need not wait for a small part of it
	}
	return src.Lateness(r, q)
}

func stillFilling(r *ledger.Region, from time.Time) string {
	return fmt.Sprintf("%s still waits for late spans after %s", r.Name, from.Format(time.RFC3339))
}

// movedBack returns how far an instant query about the present is moved, to the region's last filled window.
func (src *source) movedBack(s *selector, r *ledger.Region) time.Duration {
	if !src.instant.After(s.filled[r]) || !src.onTime(r) || s.node.Timestamp != nil || src.overdue(r, src.instant) {
		return 0
	}
	return ledger.Ceil(src.instant, r.Length).Sub(s.filled[r])
}

// byDelivery returns the stretch of windows whose models make up a rate at the present: its range's worth, and any that a
// run one window ago cannot have seen. Their late spans count too. It reports false for any other selector.
func (src *source) byDelivery(s *selector, r *ledger.Region) (st stretch, ok bool) {
	if src.instant.IsZero() || s.mode == total || s.offset != 0 || s.inSubquery || s.node.Timestamp != nil || src.overdue(r, src.instant) {
		return st, false
	}
	last := src.lastRun(r)
	had, delivered, healed := src.had(s, r, last.Moment), src.delivered(s, r), false
	if s.readsEdges() {
		// A ruler with a delay of its own, unless this node answered its last run, reaches the calls that waited for a region that much later.
		asked := ledger.Moment{At: last.At.Add(-max(src.now.Sub(src.instant), 0)), Rev: last.Rev}
		if healed = (!last.regular || last.remembered == nil) && !src.instant.After(delivered) && src.healed(asked); healed {
			had.joins = r.JoinedSince(src.seen(r, asked))
		}
	}
	seen := clock.Earlier(had.models, had.joins)
	if r.Epoch == 0 || !src.onTime(r) && seen.Equal(r.Next) { // it has no new windows or joins either
		return st, false
	}
	to := clock.Earlier(ledger.Ceil(src.instant, r.Length), delivered)
	from := to.Add(-s.windows(r))
	// A question that names a delivered window gets exactly that, unless it is a rule's. A time inside the newest one names none.
	// A script can ask about each window's end on a schedule too, so that alone only brings back what its last answer lacked.
	isRule := src.ruler || last.regular && !ledger.Floor(src.instant, r.Length).Equal(src.instant) ||
		src.instant.After(delivered.Add(-r.Length)) && !src.instant.Equal(delivered)
	missed := seen.Before(from) && (src.instant.After(delivered) || (isRule || last.regular) && src.lacked(s, r, last.remembered, from) ||
		healed || delay(r, from) > delay(r, to)+slowDelivery)
	if missed {
		from = seen
	}
	if ok = missed || isRule || src.instant.After(s.filled[r]); ok {
		// Calls that waited for another region are filed on one of these models. They count in their own windows.
		for first := from; s.readsEdges() && from.After(r.First) && src.joinedBy(r, from).After(first); {
			from = from.Add(-r.Length)
		}
		src.note(&src.infos, fmt.Sprintf("%s is shown by delivery: the models of the windows from %s to %s, with their late spans",
			r.Name, from.Format(time.RFC3339), to.Format(time.RFC3339)))
		st = stretch{from: from, to: to, byDelivery: true, partial: true, lateBefore: from, modelsTo: to}
		if s.readsEdges() {
			st.modelsTo = clock.Later(to, src.joinedBy(r, to))
			if st.had = had; src.onTime(r) || s.windows(r) > r.Length { // if it has nothing new, its last range stands
				st.had.models = clock.Earlier(had.models, to.Add(-r.Length))
			}
		}
		if s.mode == rate {
			st.fresh = clock.Earlier(seen, to.Add(-r.Length))
			st.withLost = r.AddsToLost(st.fresh, st.modelsTo)
		}
	}
	return st, ok
}

// joinedBy returns the end of the region's window that was its newest when every region had delivered
// the one that ends at a time. That one's calls are filed no later, but for those of late spans.
func (src *source) joinedBy(r *ledger.Region, end time.Time) time.Time {
	var last time.Time
	for _, other := range src.Regions {
		if rec := other.Record(end.Add(-1)); rec != nil {
			last = clock.Later(last, rec.AppliedAt)
		}
	}
	return r.NextAt(last.Add(slack(r)))
}

// lacked reports whether a run that this node answered, if any, had less than all that there is of the models before a time.
func (src *source) lacked(s *selector, r *ledger.Region, run *ledger.Moment, end time.Time) bool {
	if run == nil {
		return false
	}
	had := src.had(s, r, *run)
	return had.models.Before(end) || had.joins.Before(end)
}

func (src *source) had(s *selector, r *ledger.Region, run ledger.Moment) had {
	then := src.seen(r, run)
	if s.readsEdges() {
		return had{then.Joined, r.JoinedSince(then)}
	}
	return had{then.Next, r.Next}
}

// healed reports whether a region that was overdue at a moment has delivered since.
func (src *source) healed(last ledger.Moment) bool {
	return slices.ContainsFunc(src.Regions, func(other *ledger.Region) bool {
		next := src.seen(other, last).Next
		return next.Before(other.Next) && src.cfg.overdue(last.At, next, other.Length)
	})
}

// delay returns how long the window that ends at a time took to be applied.
func delay(r *ledger.Region, end time.Time) time.Duration {
	if rec := r.Record(end.Add(-1)); rec != nil && rec.Lost == "" {
		return rec.AppliedAt.Sub(end)
	}
	return 0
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
	whole, best := &g.list[0], map[query.Labels][]*track{}
	var order []query.Labels
	for run := *whole; !run.from.Add(length).After(whole.to); run.from = run.from.Add(g.regions[0].Length) {
		if run.to = run.from.Add(length); !s.readsEdges() { // calls are filed on later models than their own
			run.lateBefore, run.modelsTo = run.from, run.to
		}
		tracks, err := src.tracks(ctx, s, m, q, group{g.regions, []stretch{run}})
		if err != nil {
			return nil, err
		}
		bySeries := map[query.Labels][]*track{}
		for _, t := range tracks {
			key := rows.series(t.Labels)
			if best[key] == nil && bySeries[key] == nil {
				order = append(order, key)
			}
			bySeries[key] = append(bySeries[key], t)
		}
		for key, series := range bySeries {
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
