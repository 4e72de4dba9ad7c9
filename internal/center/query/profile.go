package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/stacks"
)

// ErrTooMuchTime is an ErrLimit for profiles whose total has no room in the answer.
var ErrTooMuchTime = fmt.Errorf("%w: the profiles add up to more time than an answer can hold; ask for a shorter range, or another service", ErrLimit)

// ProfileQuery selects profiles. A zero field does not filter.
type ProfileQuery struct {
	Filter
	// Type is stacks.CPU or stacks.Wall. The default is CPU, or wall time if
	// nothing that is selected measures CPU.
	Type    string
	Version string
	// Operation selects the samples that their profiler has labelled with a span's name.
	Operation string
}

// Profile is the sum of some profiles.
type Profile struct {
	*stacks.Merger
	Type     string
	From, To time.Time // the outermost windows with profiles; zero if there are none
	// Versions is the nanoseconds of each version, whichever the query selects.
	Versions map[string]uint64
	// Operations is those that samples are labelled with, sorted, whichever the query selects.
	Operations []string
	// Caveats says in sentences what the profile lacks.
	Caveats []string
	// Stackless is the part of the time whose stacks were given up whole, or 0 if that is next to none.
	Stackless float64
	Coverage
}

// Profile merges the profiles that q selects.
func (e *Engine) Profile(ctx context.Context, q ProfileQuery) (*Profile, error) {
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Profile, error) { return e.profile(ctx, s, q) })
}

func (e *Engine) profile(ctx context.Context, s *selection, q ProfileQuery) (*Profile, error) {
	if q.Type != "" && q.Type != stacks.CPU && q.Type != stacks.Wall {
		return nil, fmt.Errorf("%w: the type must be %s or %s", ErrInvalid, stacks.CPU, stacks.Wall)
	}
	if s.Service == "" {
		if err := s.await(ctx, e.wideProfile); err != nil {
			return nil, err
		}
	}
	s.alignToDetails()
	totals, err := e.profileTotals(ctx, s)
	if err != nil {
		return nil, err
	}
	p := &Profile{Merger: stacks.NewMerger(), Type: cmp.Or(q.Type, stacks.CPU), Versions: map[string]uint64{}}
	if p.Coverage, err = s.marksByName(ctx, about{details: true}, ""); err != nil {
		return nil, err
	}
	selected := func(t sums.Profile) bool { return q.Version == "" || t.Version == q.Version }
	if q.Type == "" && slices.ContainsFunc(totals, selected) &&
		!slices.ContainsFunc(totals, func(t sums.Profile) bool { return selected(t) && t.Type == stacks.CPU }) {
		p.Type = stacks.Wall
	}
	var nanos, samples, unattributed uint64
	for _, t := range totals {
		if t.Type != p.Type {
			continue
		}
		if selected(t) {
			p.Operations, unattributed = append(p.Operations, t.Operations()...), stacks.Plus(unattributed, t.Unattributed())
		}
		if q.Operation != "" {
			if t.Series = t.OfOperation(q.Operation); t.Series == nil {
				continue
			}
		}
		p.Versions[t.Version] = stacks.Plus(p.Versions[t.Version], t.Time())
		if selected(t) {
			if nanos, samples = stacks.Plus(nanos, t.Time()), stacks.Plus(samples, t.Samples); max(nanos, samples) > math.MaxInt64 { // as in pprof
				return nil, ErrTooMuchTime
			}
			p.Add(t.Service, t.Series)
			p.From, p.To = clock.Earlier(cmp.Or(p.From, t.From), t.From), clock.Later(p.To, t.To)
		}
	}
	slices.Sort(p.Operations)
	if p.Operations = slices.Compact(p.Operations); q.Operation != "" && len(totals) > 0 {
		p.Caveats = operationCaveats(len(p.Operations) > 0, unattributed)
	}
	if q.Operation == "" {
		if p.Stackless, err = s.stacklessShare(ctx, unattributed, nanos); p.Stackless > 0 {
			p.Caveats = append(p.Caveats, StacklessCaveat(p.Stackless))
		}
	}
	return p, err
}

func operationCaveats(anyLabelled bool, unattributed uint64) (caveats []string) {
	if !anyLabelled {
		caveats = append(caveats, "no stored sample names its operation: have the profiler add the label span_name")
	}
	if unattributed > 0 {
		caveats = append(caveats, fmt.Sprintf("up to %.3g s more may be of this operation, in stacks that were pruned whole", float64(unattributed)/1e9))
	}
	return caveats
}

// profileTotals adds up the selection's profiles. Callers share the result.
func (e *Engine) profileTotals(ctx context.Context, s *selection) ([]sums.Profile, error) {
	pieces := make([][]ledger.Piece, len(s.scopes))
	for i, sc := range s.scopes {
		pieces[i] = sc.DetailPieces(sc.from, sc.to, 0)
	}
	totals, err := cached(ctx, e.answers, answerKey("profile "+s.Service, slices.Concat(pieces...)), func() ([]sums.Profile, int64, error) {
		if err := s.admit(ctx); err != nil {
			return nil, 0, err
		}
		sum := sums.ProfileSum{}
		var adding sync.Mutex
		g, ctx := errgroup.WithContext(ctx)
		g.SetLimit(readers)
		if s.Service == "" {
			g.SetLimit(1) // each region's sum holds every service's profile
		}
		for i, sc := range s.scopes {
			g.Go(func() error {
				var totals []sums.Profile
				err := s.computeIfWide(ctx, func() (err error) {
					totals, err = e.regionProfiles(ctx, s, sc.Name, pieces[i])
					return err
				})
				err = cmp.Or(err, s.take(totalsBytes(totals)))
				adding.Lock()
				defer adding.Unlock()
				for _, t := range totals {
					sum.Add(t)
				}
				_ = s.take(-totalsBytes(totals)) // they are in sum now
				return err
			})
		}
		err := g.Wait()
		totals := sum.Finish()
		return totals, totalsBytes(totals), err
	})
	if err != nil {
		return nil, err
	}
	return totals, s.take(totalsBytes(totals))
}

func (e *Engine) regionProfiles(ctx context.Context, s *selection, region string, pieces []ledger.Piece) (_ []sums.Profile, err error) {
	sum, blocks := sums.ProfileSum{}, &scanner{Engine: e, region: region, table: sums.Profiles, service: s.Service}
	var held int64
	defer func() { _ = s.take(-held) }() // the caller counts the result
	for _, p := range pieces {
		if p.Record == nil {
			err = blocks.blocks(ctx, &p, func(_ *sums.Index, service string, rows []byte) error {
				return sum.AddRows(service, rows, e.dropped(region))
			})
		} else {
			err = e.each(ctx, s, []heldBy{{region, &p}}, func(m Model) error { return sum.AddModel(m.Model, s.Service, m.Keep) })
		}
		grown := sum.Bytes() - held
		held += grown
		if err := cmp.Or(err, ctx.Err(), s.take(grown)); err != nil {
			return nil, err
		}
	}
	return sum.Finish(), nil
}

func totalsBytes(totals []sums.Profile) (n int64) {
	for _, t := range totals {
		n += t.Bytes()
	}
	return n
}
