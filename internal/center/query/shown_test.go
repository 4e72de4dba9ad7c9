package query_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Each trace has 401 spans, which take 2 MB to write. A query may take 3 MB, and all together 6.
func TestTracesCountAsMemoryUntilTheyAreWritten(t *testing.T) {
	roomy := wideTrace(t, 400)
	e := query.New(roomy.Ledger, roomy.Store, query.Limits{MemoryBytes: 3 << 20})
	found, err := e.Search(t.Context(), query.TraceQuery{})
	if err != nil || len(found.Traces) != 1 || len(found.Unknown) == 0 {
		t.Fatalf("a search with room for one trace: %+v, %v", found, err)
	}
	lookUp := func() (func(), error) {
		ctx, done := e.Answering(t.Context())
		_, err := e.Lookup(ctx, found.Traces[0].ID)
		return done, err
	}
	var writing []func()
	for err == nil && len(writing) < 10 {
		var done func()
		done, err = lookUp()
		writing = append(writing, done)
	}
	if len(writing) != 4 || !errors.Is(err, ledger.ErrUnavailable) {
		t.Errorf("look-up %d ended with %v", len(writing), err)
	}
	for _, done := range writing {
		done()
	}
	if _, err := lookUp(); err != nil {
		t.Errorf("once those are written: %v", err)
	}
}

// The model has the value once. The answer has it 200 times, which is 4 MB, and a query may take 3.
func TestLongValuesCountAsMemoryForEachSpanOfAnAnswer(t *testing.T) {
	statement := span.Attr{Pair: span.NewPair("db.statement", span.TypeString, strings.Repeat("x", 20_000))}
	trace, start := querytest.Trace{ID: span.TraceID{1}}, at(0).Add(time.Second).UnixNano()
	for i := range uint64(200) {
		sp := span.Span{
			ID: i + 1, Parent: min(i, 1), Start: start, End: start + 1000,
			Op: span.NewOp("batch", "query", span.KindInternal), Resource: span.NewResource(nil), Attrs: []span.Attr{statement},
		}
		sp.Derive()
		trace.Spans = append(trace.Spans, sp)
	}
	roomy := querytest.New(t, ledger.Config{})
	roomy.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, trace)})
	all, err := roomy.Search(t.Context(), query.TraceQuery{})
	if err != nil || len(all.Traces) != 1 {
		t.Fatal(all, err)
	}
	small := query.New(roomy.Ledger, roomy.Store, query.Limits{MemoryBytes: 3 << 20})
	if found, err := small.Search(t.Context(), query.TraceQuery{}); err != nil || len(found.Traces) > 0 || len(found.Unknown) == 0 {
		t.Errorf("the search has the trace, or does not say why not: %v", err)
	}
	if _, err := small.Lookup(t.Context(), all.Traces[0].ID); !errors.Is(err, query.ErrLimit) {
		t.Errorf("the look-up gave %v", err)
	}
}
