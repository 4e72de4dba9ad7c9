package query

import (
	"context"
	"fmt"
	"time"

	"tracefold/internal/model/attrs"
)

// What is usual is taken from a few models of the time from baselineSpan to
// baselineGap before a range, since trouble may begin before the range does.
const (
	baselineSpan, baselineGap = 20 * time.Minute, 10 * time.Minute
	baselineModels            = 12
)

// Causes is what is different about a service's failing and slow spans, the
// likeliest cause first.
type Causes struct {
	Failing []attrs.Finding `json:"failing"`
	Slow    []attrs.Finding `json:"slow"`
	Coverage
}

// Causes compares the attribute values of the filter's Service, and for failures,
// only those of operation if it is set. A model does not keep attributes by
// window, so each counts whole if most of its spans are in the range. What
// was just as odd a little earlier ranks lower.
func (e *Engine) Causes(ctx context.Context, f Filter, operation string) (*Causes, error) {
	if f.Service == "" {
		return nil, fmt.Errorf("%w: name a service", ErrInvalid)
	}
	c, err := e.compare(ctx, f, operation, 0)
	if err != nil {
		return nil, err
	}
	if !f.From.IsZero() {
		f.From, f.To = f.From.Add(-baselineSpan), f.From.Add(-baselineGap)
		baseline, err := e.compare(ctx, f, operation, baselineModels)
		if err != nil {
			return nil, err
		}
		if baseline.read > 0 {
			c.Baseline = baseline.Comparison
		}
	}
	return &Causes{c.Failing(), c.Slow(), c.Coverage}, nil
}

type comparison struct {
	*attrs.Comparison
	read int // models
	Coverage
}

func (e *Engine) compare(ctx context.Context, f Filter, operation string, most int) (comparison, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) (c comparison, err error) {
		c = comparison{Comparison: attrs.NewComparison(), Coverage: s.coverage(true)}
		c.read, _, err = e.sample(ctx, s, most, func(m Model) error {
			if !m.Mostly() {
				return nil
			}
			table, ops, err := m.Attributes(f.Service)
			switch {
			case table == nil || err != nil:
			case operation == "":
				c.Add(table, nil)
			default:
				c.Add(table, func(op int) bool { return op < len(ops) && ops[op].Name == operation })
			}
			return err
		})
		return c, err
	})
}
