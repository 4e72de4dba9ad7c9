package query

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/ledger"
	"tracefold/internal/model/stacks"
)

// ProfileQuery selects profiles. A zero field does not filter.
type ProfileQuery struct {
	Filter
	// Type is stacks.CPU or stacks.Wall. The default is CPU, or wall time if
	// nothing that is selected measures CPU.
	Type    string
	Version string
}

// Profile is the sum of some profiles.
type Profile struct {
	*stacks.Merger
	Type     string
	From, To time.Time // the outermost windows with profiles; zero if there are none
	// Versions is the nanoseconds of each version, whichever the query selects.
	Versions map[string]uint64
	Coverage
}

// Profile merges the profiles that q selects.
func (e *Engine) Profile(ctx context.Context, q ProfileQuery) (*Profile, error) {
	if q.Type != "" && q.Type != stacks.CPU && q.Type != stacks.Wall {
		return nil, fmt.Errorf("%w: the type must be %s or %s", ErrInvalid, stacks.CPU, stacks.Wall)
	}
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Profile, error) {
		totals, err := e.profileTotals(ctx, s)
		if err != nil {
			return nil, err
		}
		p := &Profile{Merger: stacks.NewMerger(), Type: cmp.Or(q.Type, stacks.CPU), Versions: map[string]uint64{}, Coverage: s.coverage(true)}
		selected := func(t profileTotal) bool { return q.Version == "" || t.Version == q.Version }
		if q.Type == "" && slices.ContainsFunc(totals, selected) &&
			!slices.ContainsFunc(totals, func(t profileTotal) bool { return selected(t) && t.Type == stacks.CPU }) {
			p.Type = stacks.Wall
		}
		for _, t := range totals {
			if t.Type != p.Type {
				continue
			}
			if p.Versions[t.Version] += t.Nanos; selected(t) {
				p.Add(t.service, t.Series)
				p.From, p.To = earliest(cmp.Or(p.From, t.from), t.from), latest(p.To, t.to)
			}
		}
		return p, nil
	})
}

// profileTotal is the sum of some of a service's profiles of one type and version.
type profileTotal struct {
	service  string
	from, to time.Time
	*stacks.Series
}

// profileSpan is how many of a region's windows are merged and cached together,
// so that a range that moves on costs only its ends.
const profileSpan = 10 * time.Minute

// profileTotals adds up the selection's profiles. Callers share the result.
func (e *Engine) profileTotals(ctx context.Context, s *selection) ([]profileTotal, error) {
	var all []ledger.Piece
	var runs [][]heldBy
	for _, sc := range s.scopes {
		var last time.Time
		for _, p := range sc.modelPieces() {
			if start := ledger.Floor(p.Record.Start, profileSpan); !start.Equal(last) {
				runs, last = append(runs, nil), start
			}
			all, runs[len(runs)-1] = append(all, p), append(runs[len(runs)-1], heldBy{sc.Name, &p})
		}
	}
	return e.sharedTotals(ctx, s, answerKey("profile "+s.Service, all), func(sum profileSum) error {
		if err := s.admit(ctx); err != nil {
			return err
		}
		var adding sync.Mutex
		g, ctx := errgroup.WithContext(ctx)
		if g.SetLimit(runtime.GOMAXPROCS(0)); s.Service == "" {
			g.SetLimit(1) // each run holds every service's profile
		}
		for _, models := range runs {
			g.Go(func() error {
				totals, err := e.runTotals(ctx, s, models)
				adding.Lock()
				defer adding.Unlock()
				for _, t := range totals {
					sum.add(t)
				}
				_ = s.take(-totalsBytes(totals)) // they are in sum now
				return err
			})
		}
		return g.Wait()
	})
}

// runTotals adds up the profiles of one region's models in one profileSpan.
func (e *Engine) runTotals(ctx context.Context, s *selection, models []heldBy) ([]profileTotal, error) {
	pieces := make([]ledger.Piece, len(models))
	for i, h := range models {
		pieces[i] = *h.piece
	}
	return e.sharedTotals(ctx, s, answerKey("profile part "+s.Service, pieces), func(sum profileSum) error {
		return e.each(ctx, s, models, func(m Model) error { return sum.addModel(m, s.Service) })
	})
}

// sharedTotals returns what fill adds up, from the cache if it can.
func (e *Engine) sharedTotals(ctx context.Context, s *selection, key part, fill func(profileSum) error) ([]profileTotal, error) {
	totals, err := cached(ctx, e.answers, key, func() (totals []profileTotal, _ int64, err error) {
		sum := profileSum{}
		if err := fill(sum); err != nil {
			return nil, 0, err
		}
		for _, g := range sum {
			g.Sums(func(service string, s *stacks.Series) {
				totals = append(totals, profileTotal{service, g.From, g.To, s})
			})
		}
		return totals, totalsBytes(totals), nil
	})
	if err != nil {
		return nil, err
	}
	return totals, s.take(totalsBytes(totals))
}

func totalsBytes(totals []profileTotal) (n int64) {
	for _, t := range totals {
		n += t.Bytes()
	}
	return n
}

// profileSum has a Profile for each type and version.
type profileSum map[stacks.Key]*Profile

func (sum profileSum) add(t profileTotal) {
	key := stacks.Key{Type: t.Type, Version: t.Version}
	if sum[key] == nil {
		sum[key] = &Profile{Merger: stacks.NewMerger(), From: t.from}
	}
	p := sum[key]
	p.Add(t.service, t.Series)
	p.From, p.To = earliest(p.From, t.from), latest(p.To, t.to)
}

func (sum profileSum) addModel(m Model, service string) error {
	return m.Profiles(service, func(service string, window time.Time, s *stacks.Series) {
		if m.Keep(window) {
			sum.add(profileTotal{service, window, window.Add(m.Summary().Window), s})
		}
	})
}
