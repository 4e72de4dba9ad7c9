package query

import (
	"context"
	"time"

	"tracefold/internal/center/ledger"
)

// Snapshot is one moment of the ledger, for an answer that takes several reads.
// It is safe for concurrent use, until the function that was given it returns.
type Snapshot struct {
	Regions []*ledger.Region // by name

	s *selection
}

// Read calls fn with the latest snapshot, under the limits of one query. If fn
// returns the error of a file that has been replaced, it is called again.
func Read[T any](ctx context.Context, e *Engine, fn func(context.Context, *Snapshot) (T, error)) (T, error) {
	return run(ctx, e, Filter{}, func(ctx context.Context, s *selection) (T, error) {
		return fn(ctx, &Snapshot{s.view.Regions, s})
	})
}

// Sums is Engine.Sums for some regions, over exactly the windows in q's range.
func (n *Snapshot) Sums(ctx context.Context, regions []*ledger.Region, q SumsQuery) ([]*Series, error) {
	s := n.selection(regions, q.Filter).shifted(q.Shifts)
	defer s.release()
	return s.engine.series(ctx, s, q)
}

// BadClocks returns those that Engine.Sums would name beside the answer of Sums.
func (n *Snapshot) BadClocks(ctx context.Context, regions []*ledger.Region, q SumsQuery) ([]ledger.BadClock, error) {
	s := n.selection(regions, q.Filter).shifted(q.Shifts)
	defer s.release()
	return s.badClocksIn(ctx, q)
}

func (n *Snapshot) selection(regions []*ledger.Region, f Filter) *selection {
	s := &selection{Filter: f, view: n.s.view, usage: usage{engine: n.s.engine}}
	for _, r := range regions {
		s.scopes = append(s.scopes, f.scope(r, clamp(f.From), clamp(f.To)))
	}
	return s
}

func (s *selection) shifted(by map[string]time.Duration) *selection {
	for i, sc := range s.scopes {
		s.scopes[i].from, s.scopes[i].to = clamp(sc.from.Add(by[sc.Name])), clamp(sc.to.Add(by[sc.Name]))
	}
	return s
}

// Dimensions is Engine.Dimensions, for the range from a time on.
func (n *Snapshot) Dimensions(ctx context.Context, from time.Time) ([]string, error) {
	return n.s.dimensions(ctx, from, end)
}

// Unjoined is ledger.View.Unjoined.
func (n *Snapshot) Unjoined(r *ledger.Region, from, to time.Time) []ledger.Range {
	return n.s.view.Unjoined(r, from, to)
}

// Moment is ledger.View.Moment.
func (n *Snapshot) Moment(now time.Time) ledger.Moment { return n.s.view.Moment(now) }

// Seen is ledger.View.Seen.
func (n *Snapshot) Seen(r *ledger.Region, m ledger.Moment, patience time.Duration) ledger.Sighting {
	return n.s.view.Seen(r, m, patience)
}

// OnceJoined is Joined, but does not go back when a new window finds parents in earlier ones.
func (n *Snapshot) OnceJoined(r *ledger.Region) time.Time { return n.s.view.OnceJoined(r) }

// Take counts memory that the answer keeps, and fails past the query's limit.
func (n *Snapshot) Take(bytes int64) error { return n.s.take(bytes) }
