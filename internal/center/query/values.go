package query

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tracefold/internal/model/values"
	"tracefold/internal/span"
)

// ValueCounts is a service's spans by their values of one attribute.
type ValueCounts struct {
	Keys   []string      // all that the service has, in order
	Models []ModelValues // by region, model and window
	Coverage
}

// ModelValues is the counts that one model has for one window. Those of a model from before version 5 include its late and early spans.
type ModelValues struct {
	Region string
	Start  time.Time // of the window, or of the period if its models have expired
	// Values is by text. Values that were not kept are under their placeholder.
	Values map[string]ValueCount
	Absent ValueCount // the spans without the key
	Exact  bool
}

// ValueCount is the spans that have a value.
type ValueCount struct {
	Spans, Errors uint64
	// These count a sampled span as all those that it stands for.
	Weighted, WeightedErrors float64
	Opaque                   bool // it stands for values that were not kept
}

// ValueCounts counts the spans of f's service, and of an operation unless that is empty, by their
// values of a key.
func (e *Engine) ValueCounts(ctx context.Context, f Filter, operation, key string) (*ValueCounts, error) {
	return e.valueCounts(ctx, f, operation, key, false)
}

// DimensionCounts is ValueCounts for a dimension. Unlike the sums, it can give a request the value of a nested span.
func (e *Engine) DimensionCounts(ctx context.Context, f Filter, operation, key string) (*ValueCounts, error) {
	return e.valueCounts(ctx, f, operation, key, true)
}

func (e *Engine) valueCounts(ctx context.Context, f Filter, operation, key string, dimension bool) (*ValueCounts, error) {
	if f.Service == "" {
		return nil, fmt.Errorf("%w: name a service", ErrInvalid)
	}
	begin := func() *valueCounter {
		return &valueCounter{Engine: e, Filter: f, operation: operation, key: key, dimension: dimension, keys: map[string]bool{}, nested: map[string]uint64{}}
	}
	add := func(c *valueCounter, m Model) error { return c.addModel(ctx, m) }
	var c *valueCounter
	var coverage Coverage
	var err error
	if dimension || !KeepsValues(f, operation) {
		c, coverage, err = Models(ctx, e, f, begin, add)
	} else {
		c, coverage, err = readDetails(ctx, e, f, begin, add, (*valueCounter).addBlock)
	}
	if err == nil && f.Kind == Served && key != "" {
		err = e.doubtCutRequests(ctx, f, c.nested, c.found)
	}
	if err != nil {
		return nil, err
	}
	counted, err := e.CountedOnly(ctx, f)
	if err != nil {
		return nil, err
	}
	coverage.Incomplete = append(coverage.Incomplete, counted...)
	return &ValueCounts{slices.Sorted(maps.Keys(c.keys)), c.found, coverage}, nil
}

// valueCountBytes is about the memory of one ValueCount in an answer.
const valueCountBytes = 100

// valueCounter is ValueCounts in the making.
type valueCounter struct {
	*Engine
	Filter
	operation, key string
	dimension      bool

	keys   map[string]bool
	found  []ModelValues
	nested map[string]uint64 // by region: the nested spans that the models know of
}

func (c *valueCounter) addModel(ctx context.Context, m Model) error {
	return m.eachStored(c.Service, func(m Model) error { return c.addService(ctx, m) })
}

func (c *valueCounter) addService(ctx context.Context, m Model) error {
	v, err := c.valuesOf(ctx, m, c.Service)
	if err != nil || len(v.parts) == 0 {
		return err
	}
	if v.Reader != nil {
		for _, k := range v.Keys() {
			c.keys[k] = true
		}
	}
	if c.Kind == Served && c.key != "" && v.together != nil {
		if v.nesting, err = c.nesting(ctx, m, c.Filter, v.partOf); err != nil {
			return err
		}
		c.nested[m.Region], v.nestedKey = c.nested[m.Region]+v.inRange, v.divided && c.anyHasKey(&v, v.ops)
	}
	for i := 0; i < len(v.parts) && c.key != ""; i++ {
		found := ModelValues{Region: m.Region, Start: v.parts[i].start, Values: map[string]ValueCount{}}
		if v.parts[i].Reader != nil {
			err = c.count(ctx, m, &v, &v.parts[i], &found)
		}
		if err = cmp.Or(err, ctx.Err(), m.Take(int64(len(found.Values)+1)*valueCountBytes)); err != nil {
			return err
		}
		c.found = append(c.found, found)
	}
	return nil
}

// takes applies the filters, as Filter.takesRow does.
func (c *valueCounter) takes(row *span.Row) (takes, judged bool) {
	if cmp.Or(c.operation, row.Op.Name) != row.Op.Name {
		return false, true
	}
	return c.takesRow(row)
}

// count fills in the counts of one part of a model.
func (c *valueCounter) count(ctx context.Context, m Model, v *modelValues, part *valuePart, found *ModelValues) error {
	reader, byOperation := newKeyReader(part.Reader, v.rows, c.key, c.dimension), map[opKey]*ModelValues{}
	var tallied uint64
	for _, n := range reader.totals {
		tallied += n[0] + n[1]
	}
	found.Exact = part.exact && tallied >= part.spans
	for i, row := range v.rows {
		takes, judged := c.takes(row)
		if elsewhere := reader.totals[i] == [2]uint64{} && tallied == part.spans; elsewhere || !takes && judged {
			continue
		}
		counts, exact := reader.ofRow(i)
		if found.Exact = found.Exact && exact && judged; !judged {
			continue
		}
		to := found
		if op := (opKey{row.Op.Name, row.Op.Kind}); c.Kind == Served {
			if to = byOperation[op]; to == nil {
				to = &ModelValues{Values: map[string]ValueCount{}}
				byOperation[op] = to
			}
		}
		to.add(counts, reader.totals[i], row.Weight())
	}
	if c.Kind != Served {
		return nil
	}
	inner := innerValues{keyReader: reader, has: part.has, takes: func(row *span.Row) bool { takes, _ := c.takes(row); return takes }}
	inner.counted, inner.requests = found.addRequests(byOperation, v.shares[part.start])
	// A request that takes its value from a nested span may have ended in another window than that did.
	if v.nestedKey && inner.requests.Spans > 0 {
		found.Exact = false
	}
	return inner.add(ctx, m, c.Service, found, v.ops)
}

// anyHasKey reports whether any span of some operations has the key, in any window of a model.
func (c *valueCounter) anyHasKey(v *modelValues, operations map[opKey]bool) bool {
	for i, row := range v.rows {
		if !operations[opKey{row.Op.Name, row.Op.Kind}] {
			continue
		}
		if counts, _ := v.Counts(i, c.key); len(counts) > 0 || c.dimension && row.Value(c.key) != "" {
			return true
		}
	}
	return false
}

func failed(status span.Status) int {
	if status == span.StatusError {
		return 1
	}
	return 0
}

// add adds one row's counts. The rest of its spans, which are given by whether they failed, lack the key.
func (m *ModelValues) add(counts []values.Count, rest [2]uint64, weight float64) {
	plus := func(n ValueCount, spans, errors uint64, opaque bool) ValueCount {
		return ValueCount{n.Spans + spans, n.Errors + errors, n.Weighted + weight*float64(spans), n.WeightedErrors + weight*float64(errors), opaque}
	}
	for _, c := range counts {
		i, value := failed(c.Status), values.Text(c.Pair)
		m.Values[value] = plus(m.Values[value], c.Spans, uint64(i)*c.Spans, c.Opaque)
		rest[i] -= min(rest[i], c.Spans) // a span may have several values
	}
	m.Absent = plus(m.Absent, rest[0]+rest[1], rest[1], false)
}
