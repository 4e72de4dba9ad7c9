package query

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
)

// Pprof is a merged profile as a gzipped file.
type Pprof struct {
	File    []byte
	Caveats []string // as a Profile has them
	Coverage
}

// Pprof merges the profiles that q selects, and encodes them with the comments that their coverage calls for.
// That takes many times the memory of the profiles themselves, so it happens within the query's limits.
func (e *Engine) Pprof(ctx context.Context, q ProfileQuery, comments func(Coverage) []string) (*Pprof, error) {
	return run(ctx, e, q.Filter, func(ctx context.Context, s *selection) (*Pprof, error) {
		p, err := e.profile(ctx, s, q)
		if err != nil {
			return nil, err
		}
		coarse, err := s.coarsenedStacks(ctx)
		if p.Incomplete = append(p.Incomplete, coarse...); err != nil {
			return nil, err
		}
		var file bytes.Buffer
		err = s.computeIfWide(ctx, func() error {
			const stackBytes, frameBytes = 300, 24
			var need int64
			p.Stacks(func(st stacks.Stack) { need += int64(stackBytes + frameBytes*len(st.Frames)) })
			if err := s.take(need); err != nil {
				return err
			}
			merged, err := p.Pprof()
			if err != nil || ctx.Err() != nil {
				return cmp.Or(err, ctx.Err())
			}
			if !p.From.IsZero() {
				merged.TimeNanos, merged.DurationNanos = p.From.UnixNano(), int64(p.To.Sub(p.From))
			}
			merged.Comments = append(comments(p.Coverage), p.Caveats...)
			return merged.Write(&file)
		})
		return &Pprof{file.Bytes(), p.Caveats, p.Coverage}, err
	})
}

// CoarsenedStacks returns the runs of a filter's windows in which its service gave up stacks.
func (e *Engine) CoarsenedStacks(ctx context.Context, f Filter) ([]ledger.Range, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) ([]ledger.Range, error) { return s.coarsenedStacks(ctx) })
}

// coarsenedStacks returns the runs of windows in which the selected service, or else any, gave up stacks.
// That includes those that add nothing to the profile, as its version may have been folded there.
func (s *selection) coarsenedStacks(ctx context.Context) (runs []ledger.Range, _ error) {
	for _, sc := range s.scopes {
		var list windowList
		for _, w := range sc.Windows(clock.Later(sc.from, sc.Horizon.Models), sc.to, sc.First) {
			list = append(list, Window{Window: w})
		}
		if err := s.engine.findCoarsened(ctx, sc, s.Service, list); err != nil {
			return nil, err
		}
		for _, w := range list {
			switch n := len(runs); {
			case !slices.ContainsFunc(w.CoarsenedServices, func(c model.Coarsened) bool { return slices.Contains(c.GaveUp, model.GaveUpStacks) }):
			case n > 0 && runs[n-1].Region == sc.Name && runs[n-1].End.Equal(w.Start):
				runs[n-1].End = w.End
			default:
				runs = append(runs, ledger.Range{Region: sc.Name, Start: w.Start, End: w.End, State: ledger.Applied, Reason: mark.CoarseStacks.Reason()})
			}
		}
	}
	return runs, nil
}
