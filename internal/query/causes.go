package query

import (
	"context"
	"fmt"

	"tracefold/internal/model/attrs"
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
// window, so each counts whole if most of its spans are in the range.
func (e *Engine) Causes(ctx context.Context, f Filter, operation string) (*Causes, error) {
	if f.Service == "" {
		return nil, fmt.Errorf("%w: name a service", ErrInvalid)
	}
	c, coverage, err := Models(ctx, e, f, attrs.NewComparison, func(c *attrs.Comparison, m Model) error {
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
	if err != nil {
		return nil, err
	}
	return &Causes{c.Failing(), c.Slow(), coverage}, nil
}
