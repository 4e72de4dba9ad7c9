package exact_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
)

// Each trace takes 50 kB to write, but for the newest, which takes 500. A query may take 175 kB, and all together 350.
func TestASearchCountsTheRealTracesThatItHolds(t *testing.T) {
	o := usual
	o.oneIn = 1
	simulate(t, o, func(w *world) {
		for _, n := range []int{10, 10, 10, 10, 10, 10, 100} {
			id, spans := w.randomID(), make([]exacttest.Span, n)
			for i := range spans {
				spans[i] = exacttest.Span{Trace: id, ID: uint64(1 + i), End: time.Now()}
			}
			w.send("r1", "front", spans...)
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		e := query.New(nil, nil, query.Limits{MemoryBytes: 175_000})
		search := func(q archive.Query) (*archive.Results, error) {
			ctx, _ := e.Answering(w.t.Context()) // no answer is written
			return w.archive().Search(ctx, q)
		}
		for range 2 {
			found, err := search(archive.Query{})
			if err != nil {
				w.t.Fatal(err)
			}
			if notes := strings.Join(found.Notes, "; "); len(found.Traces) != 3 || !strings.Contains(notes, "ended early") || !strings.Contains(notes, "too large") {
				w.t.Errorf("%d traces, with %q", len(found.Traces), notes)
			}
		}
		if _, err := search(archive.Query{}); !errors.Is(err, ledger.ErrUnavailable) {
			w.t.Errorf("a third search at once gave %v", err)
		}
		if found, err := search(archive.Query{Bare: true}); err != nil || len(found.Traces) != 7 {
			w.t.Errorf("a list: %+v, %v", found, err)
		}
	})
}

// A query may take 2 MB, and all together 4. The large trace takes 1.25 while it is looked up.
func TestLookUpsCountAsMemoryAndWaitForNoTurn(t *testing.T) {
	simulate(t, usual, func(w *world) {
		send := func(n int) span.TraceID {
			id, spans := w.randomID(), make([]exacttest.Span, n)
			for i := range spans {
				spans[i] = exacttest.Span{Trace: id, ID: uint64(1 + i), End: time.Now()}
			}
			w.send("r1", "front", spans...)
			return id
		}
		large, small := send(500), send(1)
		time.Sleep(time.Minute)
		const limit = 2e6
		e := query.New(nil, nil, query.Limits{MemoryBytes: limit})
		type lookUp func(*archive.Archive, context.Context, span.TraceID) (*archive.Trace, error)
		look := func(a *archive.Archive, get lookUp, id span.TraceID) (refused bool) {
			ctx, done := e.Answering(w.t.Context())
			defer done()
			t, err := get(a, ctx, id)
			if refused = errors.Is(err, ledger.ErrUnavailable); !refused && (err != nil || t.Spans != map[span.TraceID]int{large: 500, small: 1}[id]) {
				w.t.Errorf("a look-up gave %+v, %v", t, err)
			}
			return refused
		}
		takeAll := func() (release func()) {
			first, done := e.Answering(w.t.Context())
			second, alsoDone := e.Answering(w.t.Context())
			if query.Show(first, limit) != nil || query.Show(second, limit) != nil {
				w.t.Error("look-ups that have ended still count")
			}
			return func() { done(); alsoDone() }
		}

		for _, get := range []lookUp{(*archive.Archive).Get, (*archive.Archive).Stored} {
			release := takeAll()
			for _, name := range w.centers.Names { // one has the region's link
				if !look(w.centers.Up(name).Value.(*archive.Archive), get, large) {
					w.t.Error("a large look-up found memory while other queries had all")
				}
			}
			if release(); look(w.archive(), get, large) {
				w.t.Error("a look-up on its own was refused")
			}
			time.Sleep(time.Minute)
		}

		w.regions["r2"].wan.Cut() // so each look-up holds its trace while it waits
		var wg sync.WaitGroup
		var answered atomic.Int64
		began := time.Now()
		for range 16 {
			a := w.archive()
			wg.Go(func() {
				if !look(a, (*archive.Archive).Get, large) {
					answered.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		wg.Wait()
		if n := answered.Load(); n < 1 || n > 8 || time.Since(began) > 5*time.Second {
			w.t.Errorf("%d of 16 look-ups at once were answered, in %s", n, time.Since(began))
		}
		time.Sleep(time.Minute)
		takeAll()()
	})
}

// lookUpLargeTrace sends a trace of 1,000 spans, and looks it up with so much memory for a query. All queries together may take under three times that.
func lookUpLargeTrace(w *world, limit int64) (context.Context, *archive.Trace) {
	id := w.randomID()
	for i := range uint64(1000) {
		w.send("r1", "front", exacttest.Span{Trace: id, ID: 1 + i, End: time.Now()})
	}
	time.Sleep(time.Minute)
	ctx, _ := query.New(nil, nil, query.Limits{MemoryBytes: limit}).Answering(w.t.Context())
	t, err := w.archive().Get(ctx, id)
	if err != nil {
		w.t.Fatal(err)
	}
	holds := int64(len(t.OTLP()))
	for _, p := range t.Parts {
		holds += query.ShownOTLP(p.Traces) / 2
	}
	if holds > 3*limit {
		w.t.Errorf("a look-up holds %d bytes", holds)
	}
	return ctx, t
}

func TestATraceThatIsLargerThanAllQueriesMemoryIsNotDecodedWhole(t *testing.T) {
	simulate(t, usual, func(w *world) {
		ctx, t := lookUpLargeTrace(w, 100_000)
		if td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(t.OTLP()); err != nil || td.SpanCount() != 1000 || t.Spans != 1000 {
			w.t.Fatalf("it has %d spans, and its protobuf lacks some: %v", t.Spans, err)
		}
		if err := t.Show(ctx); !errors.Is(err, query.ErrLimit) {
			w.t.Errorf("showing it gave %v", err)
		}

		w.send("r1", "last", exacttest.Span{Trace: t.TraceID, ID: 2000, End: time.Now()})
		time.Sleep(time.Minute)
		if _, err := w.archive().Get(ctx, t.TraceID); err != nil {
			w.t.Fatal(err)
		}
		time.Sleep(time.Minute)
		last := query.Filter{Service: "last", Dimensions: map[string]string{"tenant": ""}} // which the index cannot judge
		if found, err := w.archive().Search(ctx, archive.Query{Filter: last, Bare: true}); err != nil || len(found.Traces) != 1 || found.Traces[0].Spans != 1001 {
			w.t.Errorf("a search for its last span: %+v, %v", found, err)
		}
	})
}

func TestATraceWhoseProtobufIsLargerThanAllQueriesMemoryIsNotHeldWhole(t *testing.T) {
	testenv.KnownBug(t, "D58+", `a look-up holds \d+ bytes`)
	simulate(t, usual, func(w *world) { lookUpLargeTrace(w, 10_000) })
}
