package analysis

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"

	"tracefold/internal/center/api"
	"tracefold/internal/center/query"
)

const (
	maxChoices = 500 // values of a dimension to filter by
	maxCurves  = 8
	maxValues  = 500
)

type choice struct {
	Value string `json:"value"`
	Spans uint64 `json:"spans"`
}

type dimension struct {
	Key     string   `json:"key"`
	Values  []choice `json:"values"`            // the most frequent first
	Omitted int      `json:"omitted,omitempty"` // values past maxChoices
}

// keys lists the dimensions and other attributes that a service's spans have.
func (s *Server) keys(r *http.Request, f query.Filter) (any, error) {
	q, err := serviceQuery(r, f)
	if err = cmp.Or(err, api.CheckRange(f)); err != nil {
		return nil, err
	}
	if q.ByDimensions, err = s.engine.Dimensions(r.Context(), f); err != nil {
		return nil, err
	}
	q.CountsOnly = true
	answer, err := s.engine.Sums(r.Context(), q)
	if err != nil {
		return nil, err
	}
	all := []dimension{}
	for _, key := range q.ByDimensions {
		counts := map[string]uint64{}
		for _, series := range answer.Series {
			if value := series.Dimensions.Value(key); value != "" || !series.Unknown {
				counts[value] += series.Points[0].Count
			}
		}
		d := dimension{Key: key}
		for _, value := range slices.Sorted(maps.Keys(counts)) {
			d.Values = append(d.Values, choice{value, counts[value]})
		}
		if slices.ContainsFunc(d.Values, func(c choice) bool { return c.Value != "" }) {
			slices.SortStableFunc(d.Values, func(a, b choice) int { return cmp.Compare(b.Spans, a.Spans) })
			d.Values, d.Omitted = first(d.Values, maxChoices), max(len(d.Values)-maxChoices, 0)
			all = append(all, d)
		}
	}
	inner, err := s.innerDimensions(r.Context(), q)
	if err != nil {
		return nil, err
	}
	attributes, sampled, err := s.engine.ValueKeys(r.Context(), f, maxAttributeModels)
	attributes = slices.DeleteFunc(attributes, func(key string) bool { return slices.Contains(q.ByDimensions, query.DimensionKey(key, q.ByDimensions)) })
	return map[string]any{"dimensions": all, "attributes": list(append(attributes, inner...)), "sampled": sampled}, err
}

// innerDimensions returns those of q's ByDimensions that some nested spans have, and none of its requests' outer spans.
// The sums do not say which request such a value belongs to, so it is read from the models, as an attribute's is.
func (s *Server) innerDimensions(ctx context.Context, q query.SumsQuery) ([]string, error) {
	if q.Kind != query.Served {
		return nil, nil
	}
	all := query.Filter{From: q.From, To: q.To, Regions: q.Regions, Service: q.Service}
	spans, err := s.engine.Sums(ctx, query.SumsQuery{Filter: all, By: query.ByNested, ByDimensions: q.ByDimensions, CountsOnly: true})
	if err != nil {
		return nil, err
	}
	keys := slices.DeleteFunc(slices.Clone(q.ByDimensions), func(key string) bool {
		return !slices.ContainsFunc(spans.Series, func(s *query.Series) bool { return s.Nested && s.Dimensions.Value(key) != "" && s.Points[0].Count > 0 })
	})
	if len(keys) == 0 {
		return nil, nil
	}
	q.CountsOnly = true
	outer, err := s.engine.Sums(ctx, q)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(keys, func(key string) bool {
		return slices.ContainsFunc(outer.Series, func(s *query.Series) bool { return s.Dimensions.Value(key) != "" && s.Points[0].Count > 0 })
	}), nil
}

// byValue is a service's spans by their values of one key.
type byValue struct {
	grid
	valueTable
	Curves []curve `json:"curves"` // of the first rows
}

// valueTable has a row for each value of one key.
type valueTable struct {
	table
	// Dimension means that the key is one, and not only of nested spans. Only then are there durations.
	Dimension bool `json:"dimension"`
	Omitted   int  `json:"omitted,omitempty"` // rows past maxValues
	Inexact   bool `json:"inexact"`           // the models lack some of an attribute's counts
}

// notKnown is the role of spans whose value the model does not hold.
const notKnown = "unknown"

// values charts the whole range. Its table is about the time from focus_from to focus_to, if those are given.
func (s *Server) values(r *http.Request, f query.Filter) (any, error) {
	ctx, key := r.Context(), strings.TrimSpace(r.Form.Get("key"))
	focus, err := otherRange(r, f, "focus")
	if err != nil {
		return nil, err
	}
	base, err := baseline(r, f)
	if err != nil {
		return nil, err
	}
	q, err := serviceQuery(r, f)
	if err != nil {
		return nil, err
	}
	dimensions, err := s.engine.Dimensions(ctx, f)
	if err != nil {
		return nil, err
	}
	other := &attribute{counts: s.engine.ValueCounts, operation: r.Form.Get("operation"), key: key}
	v, by := byValue{Curves: []curve{}}, split{q, other.points, attributeRow}
	if key = query.DimensionKey(key, dimensions); slices.Contains(dimensions, key) {
		q.ByDimensions = []string{key}
		inner, err := s.innerDimensions(ctx, q)
		if err != nil {
			return nil, err
		}
		v.Dimension, other.counts, other.key = len(inner) == 0, s.engine.DimensionCounts, key
	}
	if v.Dimension {
		by = split{q, s.points, func(l query.Labels) rowKey {
			if l.Unknown {
				return rowKey{Role: notKnown}
			}
			return rowKey{Name: l.Dimensions.Value(key)}
		}}
	} else {
		s = s.ofValues(f, other.operation, slices.Contains(dimensions, key))
	}
	if v.table, err = s.table(ctx, by, *cmp.Or(focus, &f), base); err != nil {
		return nil, err
	}
	for i, r := range v.Rows {
		if other.inexact.Load() && r.Before != nil && min(r.Count, r.Before.Count) == 0 {
			v.Rows[i].Shifts = nil // it may only not have been kept
		}
	}
	// A value that changed matters more than one that is merely frequent.
	slices.SortStableFunc(v.Rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(b.Harmed, a.Harmed), cmp.Compare(b.moved(), a.moved()), cmp.Compare(b.Count, a.Count))
	})
	v.Rows, v.Omitted = first(v.Rows, maxValues), max(len(v.Rows)-maxValues, 0)
	if v.grid, err = s.grid(ctx, f); err != nil {
		return nil, err
	}
	shown := first(v.Rows, maxCurves)
	q.By, q.Step, q.MatchKey, q.WithoutLost = query.ByRegion, v.length, "", true
	q.MatchDimensions = map[string]func(string) bool{key: func(value string) bool {
		return slices.ContainsFunc(shown, func(r row) bool { return r.Name == value })
	}}
	points, err := by.read(ctx, q)
	v.Inexact = other.inexact.Load()
	for _, r := range shown {
		if r.Role != notKnown {
			total, _ := v.lines(slices.DeleteFunc(slices.Clone(points), func(p point) bool { return by.key(p.Labels) != r.rowKey }))
			c := total.curve()
			c.Name, c.Role = r.Name, r.Role
			v.Curves = append(v.Curves, c)
		}
	}
	return v, err
}

// moved is by how many spans a second a row's rate clearly changed.
func (r row) moved() float64 {
	for _, s := range r.Shifts {
		if s.Measure == traffic {
			return max(s.After-s.Before, s.Before-s.After)
		}
	}
	return 0
}
