package query

import (
	"context"
	"errors"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/model"
	"tracefold/internal/span/cost"
)

// ModelCosts is who takes the bytes of one model.
type ModelCosts struct {
	Region string    `json:"region"`
	Start  time.Time `json:"start,omitzero"` // of the window that it was sealed for
	End    time.Time `json:"end,omitzero"`
	// LinkBytes is what crossed the link. The List is of the whole file, which also has the names and symbols that the center knew.
	LinkBytes int64 `json:"link_bytes"`
	cost.List
	// Unknown, if set, is why there are no figures.
	Unknown string `json:"unknown,omitempty"`
}

// Costs divides the last model of the range in each of the filter's regions.
func (e *Engine) Costs(ctx context.Context, f Filter, choice cost.Choice) (_ []ModelCosts, coverage Coverage, _ error) {
	all, err := run(ctx, e, f, func(ctx context.Context, s *selection) ([]ModelCosts, error) {
		coverage = s.marks(about{models: true})
		if err := s.await(ctx, e.wide); err != nil { // even one service's share takes a look at all
			return nil, err
		}
		all := []ModelCosts{}
		for _, sc := range s.scopes {
			costs, err := s.costs(ctx, sc, choice)
			if err != nil {
				return nil, err
			}
			all = append(all, costs)
		}
		return all, nil
	})
	return all, coverage, err
}

func (s *selection) costs(ctx context.Context, sc scope, choice cost.Choice) (ModelCosts, error) {
	costs := ModelCosts{Region: sc.Name, List: choice.List(nil)}
	var last *ledger.Record
	for _, p := range sc.modelPieces() { // also those of other windows, with late or early spans for these
		if rec := p.Record; !rec.Start.Before(sc.from) && rec.Start.Before(sc.to) && (last == nil || rec.Start.After(last.Start)) {
			last = rec
		}
	}
	if last == nil {
		costs.Unknown = "the center has no model with data for a window of this range"
		return costs, nil
	}
	costs.Start, costs.End, costs.LinkBytes = last.Start, last.End, last.LinkBytes
	m, done, err := s.engine.open(ctx, sc.Name, last)
	if err != nil {
		return costs, err
	}
	defer done()
	var list cost.List
	err = s.compute(ctx, func() (err error) { list, err = m.Costs(ctx, choice); return err })
	if errors.Is(err, model.ErrNoCosts) {
		costs.Unknown = err.Error()
		return costs, nil
	} else if err != nil {
		return costs, err
	}
	costs.List = list
	return costs, nil
}
