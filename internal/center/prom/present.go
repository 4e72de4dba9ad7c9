package prom

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
)

// The present is never delivered yet, and the last windows may still wait for late spans. A graph
// ends before those. A rule counts what was delivered since its last run. See journal/rules-at-the-present.md.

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
	if s.isLive() { // no window holds it back
		return nil
	}
	s.filled, s.filling, s.late = map[*ledger.Region]time.Time{}, map[*ledger.Region]time.Time{}, map[*ledger.Region]*query.Lateness{}
	s.calls = map[*ledger.Region]callsOf{}
	var latest time.Duration
	var reading errgroup.Group
	for _, r := range src.regions(s) {
		s.filled[r], s.filling[r] = src.delivered(s, r), r.Next
		if len(s.metrics) == 0 || s.metrics[0].dialect == nil || r.Epoch == 0 || !last.After(r.Next.Add(-query.LateReach)) {
			continue
		}
		lateness := src.lateness(s, r)
		s.late[r] = lateness
		reading.Go(func() error { _, err := lateness.Filling(ctx); return err }) // which remembers the models that it reads
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	for r := range s.late {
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
