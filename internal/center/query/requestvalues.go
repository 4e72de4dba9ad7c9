package query

import (
	"context"
	"math"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/span"
)

// A request may have several spans that serve it, and counts once. Values do not say which spans
// are nested, but the sums say how many of each operation's are.

type opKey struct {
	name string
	kind span.Kind
}

// nestedShare is an operation's spans in a model, and those of them that are nested. Each is by whether they failed.
type nestedShare struct{ all, nested [2]uint64 }

// nesting is what a model's sums say of its nested spans.
type nesting struct {
	shares  map[time.Time]map[opKey]nestedShare // of the spans that a filter takes, by part
	ops     map[opKey]bool                      // those with nested spans, whatever the filter takes
	inRange uint64                              // how many of those are in the answer's windows
}

// nesting reads that of f's service. partOf names the part that a window belongs to, if any.
func (e *Engine) nesting(ctx context.Context, m Model, f Filter, partOf func(window time.Time) (time.Time, bool)) (all nesting, err error) {
	all = nesting{shares: map[time.Time]map[opKey]nestedShare{}, ops: map[opKey]bool{}}
	s := &scanner{Engine: e, region: m.Region, table: sums.Operations, service: f.Service, stored: m.stored}
	if len(f.Dimensions) > 0 {
		s.table = sums.Rows
	}
	err = s.scan(ctx, &ledger.Piece{Sums: m.sums}, func(string) func(*sums.Row) {
		return func(r *sums.Row) {
			op, n := opKey{string(r.Name), r.Kind}, r.Value(false).Count
			nested := r.Marks&sums.Nested != 0
			part, ok := partOf(r.Window)
			if all.ops[op] = all.ops[op] || nested; !ok {
				return
			}
			if nested && m.Keep(r.Window) {
				all.inRange += n
			}
			for key, want := range f.Dimensions {
				if !span.DimensionIs(r.Key().Dimensions.Value(key), want) {
					return
				}
			}
			if all.shares[part] == nil {
				all.shares[part] = map[opKey]nestedShare{}
			}
			share := all.shares[part][op]
			if share.all[failed(r.Status)] += n; nested {
				share.nested[failed(r.Status)] += n
			}
			all.shares[part][op] = share
		}
	})
	return all, err
}

// addRequests adds the requests that some operations' spans served. A request has its outer span's value,
// or that of a nested one if no outer span has any. Then it returns the operations of those nested ones, and all the requests.
func (m *ModelValues) addRequests(byOperation map[opKey]*ModelValues, shares map[opKey]nestedShare) (_ map[opKey]bool, requests ValueCount) {
	inner, innerOps := map[string]ValueCount{}, map[opKey]bool{}
	for op, spans := range byOperation {
		for status, nested := range shares[op].nested {
			if nested > 0 {
				innerOps[op] = len(spans.Values) > 0
				m.Exact = spans.moveNested(inner, status, float64(nested)/float64(shares[op].all[status])) && m.Exact
			}
		}
		m.Absent = m.Absent.plus(spans.Absent, 1)
		for value, n := range spans.Values {
			if n.Spans > 0 {
				m.Values[value] = m.Values[value].plus(n, 1)
			}
		}
	}
	if len(inner) == 0 || m.Absent.Spans == 0 {
		return nil, m.Absent
	}
	if len(m.Values) > 0 { // a request whose outer span has no value may have one further in
		m.Exact = false
		return nil, m.Absent
	}
	valued, requests := sumOf(inner), m.Absent
	for status := range 2 {
		m.Exact = m.Exact && valued.only(status).Spans <= m.Absent.only(status).Spans
	}
	m.Values, m.Absent = inner, m.Absent.plus(valued, -1)
	return innerOps, requests
}

func sumOf(values map[string]ValueCount) (sum ValueCount) {
	for _, n := range values {
		sum = sum.plus(n, 1)
	}
	return sum
}

// moveNested takes out a share of the spans that failed, if status is 1, or of the others, and adds their values to inner.
// Those without a value go first. It reports whether there was no other way to choose.
func (m *ModelValues) moveNested(inner map[string]ValueCount, status int, share float64) bool {
	absent := m.Absent.only(status)
	var valued float64
	outcomes := min(absent.Spans, 1)
	for _, n := range m.Values {
		valued += float64(n.only(status).Spans)
		outcomes += min(n.only(status).Spans, 1)
	}
	nested := share * (valued + float64(absent.Spans))
	if absent.Spans > 0 {
		m.Absent = m.Absent.plus(absent, -min(nested/float64(absent.Spans), 1))
	}
	if nested -= float64(absent.Spans); nested > 0 {
		for value, n := range m.Values {
			if moved := (ValueCount{}).plus(n.only(status), nested/valued); moved.Spans > 0 {
				m.Values[value], inner[value] = n.plus(moved, -1), inner[value].plus(moved, 1)
			}
		}
	}
	return share == 1 || outcomes <= 1
}

// only returns the spans that failed, if status is 1, or else the others.
func (n ValueCount) only(status int) ValueCount {
	if status == 1 {
		return ValueCount{n.Errors, n.Errors, n.WeightedErrors, n.WeightedErrors, n.Opaque}
	}
	return ValueCount{Spans: n.Spans - n.Errors, Weighted: n.Weighted - n.WeightedErrors, Opaque: n.Opaque}
}

// plus adds other so many times. A negative number takes spans away, down to none.
func (n ValueCount) plus(other ValueCount, times float64) ValueCount {
	add := func(a, b uint64) uint64 { return uint64(max(float64(a)+math.Round(times*float64(b)), 0)) }
	n.Spans, n.Weighted = add(n.Spans, other.Spans), max(n.Weighted+times*other.Weighted, 0)
	n.Errors, n.WeightedErrors = min(add(n.Errors, other.Errors), n.Spans), min(max(n.WeightedErrors+times*other.WeightedErrors, 0), n.Weighted)
	n.Opaque = n.Opaque || other.Opaque && times > 0
	return n
}

// doubtCutRequests marks a region's counts if it has more nested spans than its models know of. The others are nested in
// spans of other models, as only the joins show. Any of them may belong to a request that the filter takes.
func (e *Engine) doubtCutRequests(ctx context.Context, f Filter, known map[string]uint64, models []ModelValues) error {
	q := SumsQuery{Filter: Filter{From: f.From, To: f.To, Regions: f.Regions, Service: f.Service}, By: ByRegion | ByNested, CountsOnly: true}
	joined, err := e.Sums(ctx, q)
	if err != nil {
		return err
	}
	nested := map[string]uint64{}
	for _, s := range joined.Series {
		if s.Nested {
			nested[s.Region] += s.Points[0].Count
		}
	}
	for i, m := range models {
		models[i].Exact = m.Exact && nested[m.Region] == known[m.Region]
	}
	return nil
}
