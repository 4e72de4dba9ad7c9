package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/sums"
	"tracefold/internal/model/values"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// What is usual is taken from a few models of the time from baselineSpan to
// baselineGap before a range, since trouble may begin before the range does.
const (
	baselineSpan, baselineGap = 20 * time.Minute, 10 * time.Minute
	baselineModels            = 12
)

// CauseQuery asks what is different about a service's failing and slow spans.
type CauseQuery struct {
	Filter
	Operation string  // if set, only its spans are compared
	Baseline  *Filter // the range that shows what is usual; by default a little earlier
	Models    int     // if set, the most models to read. Past it they are a sample, spread evenly.
}

// Causes is the answer to a CauseQuery, the likeliest cause first.
type Causes struct {
	Failing []values.Finding `json:"failing"`
	Slow    []values.Finding `json:"slow"`
	Read    int              `json:"read"` // of the range's Models
	Models  int              `json:"models"`
	// Nested means that an operation has both requests and spans nested in them, which its values do not tell apart. Both are counted.
	Nested bool `json:"nested"`
	Coverage
}

// Causes compares the attribute values of the spans in the range. What was just as odd in the baseline ranks lower.
func (e *Engine) Causes(ctx context.Context, q CauseQuery) (*Causes, error) {
	if q.Service == "" {
		return nil, fmt.Errorf("%w: name a service", ErrInvalid)
	}
	c, err := e.compare(ctx, q.Filter, q.Operation, q.Models)
	if err != nil {
		return nil, err
	}
	if f := q.Filter; q.Baseline == nil && !f.From.IsZero() {
		f.From, f.To = f.From.Add(-baselineSpan), f.From.Add(-baselineGap)
		q.Baseline = &f
	}
	if q.Baseline != nil {
		baseline, err := e.compare(ctx, *q.Baseline, q.Operation, max(q.Models, baselineModels))
		if err != nil {
			return nil, err
		}
		if baseline.read > 0 {
			c.Baseline = baseline.Comparison
		}
	}
	return &Causes{Failing: c.Failing(), Slow: c.Slow(), Read: c.read, Models: c.models, Nested: c.nested, Coverage: c.Coverage}, nil
}

type comparison struct {
	*values.Comparison
	read, models int
	nested       bool
	Coverage
}

func (e *Engine) compare(ctx context.Context, f Filter, operation string, most int) (comparison, error) {
	return run(ctx, e, f, func(ctx context.Context, s *selection) (c comparison, err error) {
		c = comparison{Comparison: values.NewComparison(), Coverage: s.marks(about{models: true})}
		if err := cmp.Or(s.checkDimensions(ctx, &SumsQuery{Filter: f}), s.markCountedOnly(ctx, &c.Coverage)); err != nil {
			return c, err
		}
		chosen, models, err := s.sample(ctx, most)
		c.read, c.models = len(chosen), models
		if err != nil {
			return c, err
		}
		type attributes struct {
			table values.Reader
			rows  []*span.Row
			// durations is of the range's windows and of the model's others, by sums.Key without its marks. It is read only if a value is slow, the model is quiet, or routes were derived.
			durations [2]map[sums.Key]hist.Histogram
			nesting   map[opKey]nestedShare // if only requests are wanted
		}
		wanted := func(a *attributes, row *span.Row) bool {
			takes, _ := f.takesRow(row)
			share, known := a.nesting[opKey{row.Op.Name, row.Op.Kind}]
			return takes && (operation == "" || row.Op.Name == operation) && (!known || share.nested != share.all)
		}
		read := func(i int) (found []attributes, err error) {
			err = e.eachService(ctx, s, chosen[i:i+1], func(m Model) error {
				v, err := e.valuesOf(ctx, m, f.Service)
				a := attributes{table: v.together, rows: v.rows}
				if err == nil && a.table != nil && f.Kind == Served {
					var all nesting
					all, err = e.nesting(ctx, m, f, func(w time.Time) (time.Time, bool) { return time.Time{}, m.Keep(w) })
					a.nesting = all.shares[time.Time{}]
				}
				some := slices.ContainsFunc(a.rows, func(row *span.Row) bool { return !wanted(&a, row) })
				if err == nil && a.table != nil && ((some || v.divided) && len(a.table.Causes()) > 0 || values.IsQuiet(a.table) || values.MixesRoutes(a.table, a.rows)) {
					a.durations, err = e.rowDurations(ctx, m, f.Service, operation)
				}
				found = append(found, a)
				return err
			})
			return found, err
		}
		err = inOrder(ctx, len(chosen), read, func(found []attributes) error {
			for _, a := range found {
				if a.table == nil {
					continue
				}
				takes := func(row *span.Row) bool { return wanted(&a, row) }
				c.nested = c.nested || slices.ContainsFunc(a.rows, func(row *span.Row) bool {
					return takes(row) && a.nesting[opKey{row.Op.Name, row.Op.Kind}].nested != [2]uint64{}
				})
				c.Add(a.table, a.rows, &values.Selection{Wanted: takes, Durations: durationsIn(a.durations[0]), Elsewhere: durationsIn(a.durations[1])})
			}
			return nil
		})
		return c, err
	})
}

func durationsIn(all map[sums.Key]hist.Histogram) func(*span.Row, span.Status) hist.Histogram {
	return func(row *span.Row, status span.Status) hist.Histogram {
		return all[sums.Key{Name: row.Op.Name, Dimensions: sums.RowDimensions(row), Kind: row.Op.Kind, Status: status}]
	}
}

// rowDurations returns the histograms of a service's rows in a model, in the answer's windows and in its others. If operation is set, they are only that one's.
func (e *Engine) rowDurations(ctx context.Context, m Model, service, operation string) ([2]map[sums.Key]hist.Histogram, error) {
	both := [2]map[sums.Key]hist.Histogram{{}, {}}
	s := &scanner{Engine: e, region: m.Region, table: sums.Rows, service: service, stored: m.stored}
	return both, s.scan(ctx, &ledger.Piece{Sums: m.sums}, func(string) func(*sums.Row) {
		return func(r *sums.Row) {
			if operation == "" || string(r.Name) == operation {
				k, all := r.Key(), both[0]
				if k.Marks = 0; !m.Keep(r.Window) {
					all = both[1]
				}
				all[k] = all[k].Merge(r.Value(true).Durations)
			}
		}
	})
}
