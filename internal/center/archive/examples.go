package archive

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"
	"golang.org/x/sync/errgroup"

	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/pspan"
	"tracefold/internal/span/record"
)

// These bound the work of Examples, which runs beside every refresh of a graph.
const (
	exampleTime  = 2 * time.Second
	exampleFiles = 12 // for each part of the range
	exampleTries = 6  // traces read, for each part
)

// ExampleQuery asks for real spans to draw on a graph. Prometheus and Tempo call those exemplars.
type ExampleQuery struct {
	From, To time.Time
	Parts    int // the range is cut into so many, and each gets at most one span
	Regions  []string
	Service  string // if set, only its spans are looked at
	// May is the part of Takes that an index can answer. Both are called from several goroutines.
	May   func(service, operation string, failed bool, d time.Duration) bool
	Takes func(Example) bool
}

// Example is a real span that the center stores.
type Example struct {
	Region   string
	Resource pcommon.Resource
	Scope    pcommon.InstrumentationScope
	Span     ptrace.Span
	Nested   bool // it serves a request that another span of its service already serves
}

// Duration is the span's, as it is counted.
func (e Example) Duration() time.Duration {
	_, d := pspan.Times(e.Span)
	return time.Duration(d)
}

// Status is the one that the span is counted under.
func (e Example) Status() span.Status {
	_, status := pspan.Row(span.NewOp("", "", span.Kind(e.Span.Kind())), e.Resource, e.Span, nil)
	return status
}

// Examples returns, for each part of a range in order, the slowest span that it finds to end in it. It asks no region, and reads only some
// of the stored files, so a part may have none.
func (a *Archive) Examples(ctx context.Context, q ExampleQuery) ([]Example, error) {
	if err := a.allow(ctx, "find exemplars"); err != nil {
		return nil, err
	}
	r, err := a.begin(ctx)
	if err != nil {
		return nil, err
	}
	bounded, cancel := context.WithTimeout(ctx, exampleTime)
	defer cancel()
	select {
	case a.searching <- struct{}{}:
		defer func() { <-a.searching }()
	case <-bounded.Done():
	}
	var g errgroup.Group
	g.SetLimit(searches)
	found, length := make([]Example, q.Parts), q.To.Sub(q.From)/time.Duration(q.Parts)
	for i := range slices.Backward(found) {
		from := q.From.Add(time.Duration(i) * length)
		part := Query{Filter: query.Filter{From: from, To: from.Add(length), Regions: q.Regions, Service: q.Service}}
		g.Go(func() error { found[i] = r.example(bounded, q, part); return nil })
	}
	_ = g.Wait()
	return slices.DeleteFunc(found, func(e Example) bool { return e.Region == "" }), ctx.Err()
}

func (r *reading) example(ctx context.Context, q ExampleQuery, part Query) Example {
	for _, id := range r.slowestTraces(ctx, q, part) {
		if e := r.exampleIn(ctx, id, q, part); e.Region != "" {
			return e
		}
	}
	return Example{}
}

// exampleIn passes over a trace that is too large to show, since its link would lead to an error.
func (r *reading) exampleIn(ctx context.Context, id span.TraceID, q ExampleQuery, part Query) Example {
	held := query.HoldInTurn(ctx)
	defer held.Release()
	t, _, _ := r.trace(ctx, id, held)
	if t == nil || ctx.Err() != nil || t.ShownBytes() > held.Limit() {
		return Example{}
	}
	served := (&Query{Filter: query.Filter{Kind: query.Served}}).SpanFilter(t.Parts)
	for _, e := range slowestFirst(t) {
		end := int64(e.Span.EndTimestamp())
		if !part.overlaps(end, end) || !q.May(ServiceOf(e.Resource), record.OperationName(e.Span.Name()), pspan.Failed(e.Span), e.Duration()) {
			continue
		}
		if e.Nested = span.Kind(e.Span.Kind()).Serves() && !served(e.Region, e.Resource, e.Scope, e.Span); q.Takes(e) {
			kept := Example{e.Region, pcommon.NewResource(), pcommon.NewInstrumentationScope(), ptrace.NewSpan(), e.Nested} // a copy, so that the trace can be freed
			e.Resource.CopyTo(kept.Resource)
			e.Scope.CopyTo(kept.Scope)
			e.Span.CopyTo(kept.Span)
			return kept
		}
	}
	return Example{}
}

func slowestFirst(t *Trace) (all []Example) {
	for _, p := range t.Parts {
		for _, rs := range p.Resources() {
			for _, ss := range rs.ScopeSpans().All() {
				for _, s := range ss.Spans().All() {
					all = append(all, Example{Region: p.Region, Resource: rs.Resource(), Scope: ss.Scope(), Span: s})
				}
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Example) int { return cmp.Compare(b.Duration(), a.Duration()) })
	return all
}

// slowestTraces returns the few traces that, by the indexes, have the slowest spans that q may take.
func (r *reading) slowestTraces(ctx context.Context, q ExampleQuery, part Query) []span.TraceID {
	var files []*entry
	for _, e := range r.view.entries {
		if part.promising(e) {
			files = append(files, e)
		}
	}
	longest, n := map[span.TraceID]int64{}, min(len(files), exampleFiles)
	for i := 0; i < n && ctx.Err() == nil; i++ {
		ix, err := r.index(ctx, files[i*len(files)/n])
		if err != nil { // another file will do
			continue
		}
		for _, row := range ix.rows {
			for _, s := range row.spans {
				op := &ix.ops[s.op]
				if part.Passes(op.service, op.name, s.failed, time.Duration(s.duration)) && part.overlaps(s.end, s.end) && part.takes(row.region, row.kinds) &&
					q.May(op.service, op.name, s.failed, time.Duration(s.duration)) {
					longest[row.trace] = max(longest[row.trace], s.duration)
				}
			}
		}
	}
	ids := slices.SortedFunc(maps.Keys(longest), func(a, b span.TraceID) int {
		return cmp.Or(cmp.Compare(longest[b], longest[a]), slices.Compare(a[:], b[:]))
	})
	return ids[:min(len(ids), exampleTries)]
}
