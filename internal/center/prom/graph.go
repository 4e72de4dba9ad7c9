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

// A graph that reaches the present ends before the windows that are not whole, but never before where it
// ended earlier, nor over maxAge ago. That is worked out from the ledger, so every node agrees.
// See G29 and G44 in journal/bugs.

// maxAge is how long ago a graph may end while it waits for late spans. Data that is older has failed its promise of freshness.
const maxAge = 180*time.Second - runSlack

// graphEnd returns where a query ends, and notes what it then lacks. Every part of a graph's expression
// ends there, or a sum would dip, or an "or" set in, only because one region is a few seconds behind.
func (src *source) graphEnd(ctx context.Context, q Query) (time.Time, error) {
	end := q.End
	if q.Step == 0 {
		return end, nil
	}
	for s, r := range src.holding {
		whole, err := src.everWhole(ctx, q, s, r)
		if err != nil {
			return end, err
		}
		whole = clock.Later(whole, src.drawnWithout(s, r))
		if whole.Before(src.delivered(s, r)) && whole.Add(s.offset).Before(q.End) {
			src.note(&src.infos, stillFilling(r, whole))
		}
		end = clock.Earlier(end, whole.Add(s.offset))
	}
	for s, r := range src.holding {
		if last := end.Add(-s.offset); last.After(r.Next) {
			src.note(&src.warnings, api.Warnings(query.Coverage{Gaps: []ledger.Range{{Region: r.Name, Start: r.Next, End: r.End(last), State: ledger.Pending}}})...)
		} else if last.Before(r.Next) && end.Before(q.End) {
			src.note(&src.infos, fmt.Sprintf("the graph ends at %s: later windows are left out until they are whole", end.Format(time.RFC3339)))
		}
	}
	return end, nil
}

// holding yields each selector with each of its regions that can hold a graph back.
func (src *source) holding(yield func(*selector, *ledger.Region) bool) {
	for _, s := range src.selectors {
		for r := range s.filled {
			if src.onTime(r) && !s.pinned && !yield(s, r) {
				return
			}
		}
	}
}

// everWhole returns the end of the region's windows that a graph has taken for whole, now or after any earlier
// delivery, and of those too old to wait for. A graph that stays behind the deliveries takes them all, even if they are still filling.
func (src *source) everWhole(ctx context.Context, q Query, s *selector, r *ledger.Region) (whole time.Time, _ error) {
	delivered, lag := src.delivered(s, r), src.now.Sub(q.End)
	if s.readsEdges() {
		delivered = src.onceJoined(r)
	}
	delivered = r.UncutUntil(delivered) // those waited for no other region when they came
	// A dashboard rounds the present down to its step.
	behind := q.Start.Equal(q.End) || lag >= q.Step+slack(r)
	if s.late[r] == nil || behind && !q.End.Add(-s.offset).After(delivered) {
		return delivered, nil
	}
	whole = src.earliestEnd(q, r)
	for next := r.Next; next.After(whole); next = next.Add(-r.Length) {
		late, err := s.late[r].Longest(ctx, next)
		if err != nil {
			return whole, err
		}
		if behind && lag+s.offset >= delay(r, next) {
			late = 0
		}
		whole = clock.Later(whole, next.Add(-late))
	}
	return clock.Earlier(whole, delivered), nil
}

// earliestEnd returns the end of the region's windows that a graph draws even if they are still filling.
// It takes in the first step that is under maxAge old, unless the steps are too far apart for that to matter.
func (src *source) earliestEnd(q Query, r *ledger.Region) time.Time {
	end := src.now.Add(-maxAge)
	if q.Step <= r.Length {
		end = q.Start.Add(time.Duration(ceil(int64(end.Sub(q.Start)), int64(q.Step))))
	}
	return r.End(end)
}

// onceJoined is joined for a graph, so it never goes back. Calls wait for no region that is overdue, which drawnWithout
// remembers. Nothing records when joins were overdue, so a window goes on without those only once it is overdue itself.
func (src *source) onceJoined(r *ledger.Region) time.Time {
	joined := src.OnceJoined(r)
	if src.overdue(r, joined) && slices.ContainsFunc(src.Regions, func(other *ledger.Region) bool { return !src.onTime(other) }) {
		return r.Next
	}
	return clock.Later(joined, clock.Earlier(ledger.Ceil(src.now.Add(-src.cfg.patience(r.Length)), r.Length), r.Next))
}

// drawnWithout returns how far a graph can have gone on while a region was overdue, or yet to deliver, and held nothing back.
func (src *source) drawnWithout(s *selector, r *ledger.Region) (end time.Time) {
	for _, absent := range src.Regions {
		if absent != r && !s.readsEdges() { // calls wait for every region
			continue
		}
		until, ok := src.absentUntil(absent)
		if !ok {
			continue
		}
		for _, other := range src.selectors {
			for read := range other.filled {
				if next := read.NextAt(until); next.After(read.First) && (absent == r || read == r) {
					end = clock.Later(end, next)
				}
			}
		}
	}
	return end
}

// absentUntil returns the last moment at which a region was overdue or yet to deliver, if that can still matter.
func (src *source) absentUntil(r *ledger.Region) (time.Time, bool) {
	for _, rec := range slices.Backward(r.Records) {
		if rec.Lost != "" {
			continue
		}
		before := rec.AppliedAt.Add(-1)
		if src.overdue(r, before.Add(query.LateReach)) {
			break
		}
		if next := r.NextAt(before); !next.After(r.First) || src.cfg.overdue(before, next, r.Length) {
			return before, true
		}
	}
	return time.Time{}, false
}

// delay returns how long the window that ends at a time took to be applied.
func delay(r *ledger.Region, end time.Time) time.Duration {
	if rec := r.Record(end.Add(-1)); rec != nil && rec.Lost == "" {
		return rec.AppliedAt.Sub(end)
	}
	return 0
}
