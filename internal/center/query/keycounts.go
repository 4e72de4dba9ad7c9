package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// ErrInexact means that a model does not know which value of a key each span had.
var ErrInexact = errors.New("a model has not kept every value of the key")

// KeyCount is the spans of one window, row and status that have one value of a key.
type KeyCount struct {
	Labels // with the region, service, name, kind and status
	Window time.Time
	// Value is a string, a number or a boolean, or nil for the spans without the key.
	Value      *span.Pair
	OfResource bool
	Spans      uint64
}

// KeyCounts gives fn the spans of f's service by their values of a key, each span once. Unlike ValueCounts, it tells a span's key from a resource's,
// keeps types, and is either exact or fails with ErrInexact. The filter may have no dimensions and no kind. Calls of fn do not overlap.
func (e *Engine) KeyCounts(ctx context.Context, f Filter, key string, fn func(KeyCount) error) (Coverage, error) {
	counts, coverage, err := Models(ctx, e, f, func() *[]KeyCount { return new([]KeyCount) }, func(all *[]KeyCount, m Model) error {
		return m.eachStored(f.Service, func(m Model) error {
			v, err := e.valuesOf(ctx, m, f.Service)
			for i := 0; i < len(v.parts) && err == nil; i++ {
				var found []KeyCount
				if found, err = countKey(&v.parts[i], v.rows, key, Labels{Region: m.Region, Service: f.Service}); err == nil {
					const countBytes = 300 // with the spare room of the list
					*all, err = append(*all, found...), m.Take(int64(len(found))*countBytes)
				}
			}
			return err
		})
	})
	for i := 0; err == nil && i < len(*counts); i++ {
		err = fn((*counts)[i])
	}
	return coverage, err
}

// countKey returns the counts of one window of a model.
func countKey(part *valuePart, rows []*span.Row, key string, of Labels) (all []KeyCount, _ error) {
	table, ok := part.Reader.(*values.Table)
	if !ok || !part.exact {
		return nil, ErrInexact
	}
	type class struct {
		name   string
		kind   span.Kind
		status span.Status
		value  *span.Pair
	}
	places, read, resources := map[class]int{}, make([]bool, len(rows)), map[bool]bool{}
	var total uint64
	var err error
	at := func(c class) *KeyCount {
		if _, known := places[c]; !known {
			of.Name, of.Kind, of.Status = c.name, c.kind, c.status
			places[c], all = len(all), append(all, KeyCount{Labels: of, Window: part.start, Value: c.value})
		}
		return &all[places[c]]
	}
	table.Tally(func(row int, status span.Status, p *span.Pair, resource bool, spans float64) {
		if row >= len(rows) {
			err = ErrInexact
			return
		}
		c := class{rows[row].Op.Name, rows[row].Op.Kind, status, nil}
		switch {
		case p == nil:
			read[row], total = true, total+uint64(spans)
			at(c).Spans += uint64(spans)
		case p.Key == span.KeyOmitted, p.Key == key && (p.Opaque || p.Hidden || p.Type == span.TypeOther):
			err = ErrInexact
		case p.Key == key:
			without := at(c) // a class's total comes before its values
			if without.Spans < uint64(spans) {
				err = ErrInexact
			}
			without.Spans -= uint64(spans)
			c.value, resources[resource] = p, true
			with := at(c)
			with.Spans, with.OfResource = with.Spans+uint64(spans), resource
		}
	})
	// If spans and resources both have the key, the model may not know which spans have it twice.
	if total != part.spans || len(resources) > 1 {
		err = ErrInexact
	}
	for row := 0; row < len(rows) && err == nil; row++ {
		if !read[row] {
			continue
		} else if _, exact := table.Counts(row, key); !exact {
			err = ErrInexact
		}
	}
	return slices.DeleteFunc(all, func(c KeyCount) bool { return c.Spans == 0 }), err
}
