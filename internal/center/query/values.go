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
	Models []ModelValues // by region, and in order
	Coverage
}

// ModelValues is the counts of one model. They are not kept by window, so they include its late and early spans.
type ModelValues struct {
	Region string
	Start  time.Time // of the window that it was sealed for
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
// values of a key. A model counts if most of the service's spans in it are in the range, and is exact only if all are.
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
	var keys map[string]bool
	var known map[string]uint64 // by region: the nested spans that the models know of
	served := f.Kind == Served && key != ""
	begin := func() *ValueCounts { keys, known = map[string]bool{}, map[string]uint64{}; return &ValueCounts{} }
	all, coverage, err := Models(ctx, e, f, begin, func(all *ValueCounts, m Model) error {
		in, out, err := e.share(ctx, m, f.Service)
		if err != nil || in < out {
			if in > 0 {
				all.Models = append(all.Models, ModelValues{Region: m.Region, Start: m.Start})
			}
			return err
		}
		r, rows, err := m.Values(f.Service)
		if err != nil {
			return err
		}
		found := ModelValues{m.Region, m.Start, map[string]ValueCount{}, ValueCount{}, out == 0}
		reader, byOperation := newKeyReader(r, rows, key, dimension), map[opKey]*ModelValues{}
		for i, row := range rows {
			takes, judged := f.takesRow(row)
			if cmp.Or(operation, row.Op.Name) != row.Op.Name || !takes && judged {
				continue
			}
			counts, exact := reader.ofRow(i)
			found.Exact = found.Exact && exact && judged
			if !judged {
				continue
			}
			to := &found
			if op := (opKey{row.Op.Name, row.Op.Kind}); served {
				if to = byOperation[op]; to == nil {
					to = &ModelValues{Values: map[string]ValueCount{}}
					byOperation[op] = to
				}
			}
			to.add(counts, reader.totals[i], row.Weight())
		}
		if served {
			shares, nested, inRange, err := e.nesting(ctx, m, f)
			if err != nil {
				return err
			}
			known[m.Region] += inRange
			inner := innerValues{keyReader: reader, takes: func(row *span.Row) bool {
				takes, _ := f.takesRow(row)
				return takes && cmp.Or(operation, row.Op.Name) == row.Op.Name
			}}
			inner.counted, inner.requests = found.addRequests(byOperation, shares)
			if err := inner.add(ctx, m, f.Service, &found, nested); err != nil {
				return err
			}
		}
		if r != nil {
			for _, k := range r.Keys() {
				keys[k] = true
			}
		}
		all.Models = append(all.Models, found)
		const valueBytes = 100
		return m.Take(int64(len(found.Values)) * valueBytes)
	})
	if err != nil {
		return nil, err
	}
	all.Keys, all.Coverage = slices.Sorted(maps.Keys(keys)), coverage
	if served {
		err = e.doubtCutRequests(ctx, f, known, all.Models)
	}
	return all, err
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
