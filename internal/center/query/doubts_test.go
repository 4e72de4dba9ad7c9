package query_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
)

func TestASearchFindsTracesThatTouchAFastClock(t *testing.T) {
	steps := []step{{"r0", "front", span.KindServer, 0, 0, 0, false}, {"r0", "auth", span.KindServer, 1, 5, 0, false}}
	q := query.TraceQuery{Filter: query.Filter{Service: "front"}}
	if found, err := deliverSteps(t, 1, steps).Search(t.Context(), q); err != nil || len(found.Traces) > 0 || len(found.Unknown) != 1 {
		t.Errorf("before the next window, the answer does not say why it is empty: %+v, %v", found, err)
	}
	if n := wholeTraces(t, deliverSteps(t, 2, steps), q, 2); n != likeTraces {
		t.Errorf("%d traces of %d", n, likeTraces)
	}
}

// callsWith returns traces whose callee has an attribute.
func callsWith(n int, operation string, minute int, key, value string) (traces []querytest.Trace) {
	for i := range n {
		trace := querytest.Call(uint64(minute*1000+n+i), operation, at(minute).Add(time.Second), time.Millisecond, span.StatusOK)
		trace.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair(key, span.TypeString, value)}}
		traces = append(traces, trace)
	}
	return traces
}

func TestASearchByTagsSaysWhatTheModelCannotKnow(t *testing.T) {
	c := querytest.New(t, ledger.Config{})
	c.Deliver("r0", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute)})
	c.Deliver("r0", spool.Window{Start: at(3), Model: querytest.Fit(t, time.Minute, slices.Concat(
		callsWith(400, "get", 3, "customer", "bolt"), callsWith(20, "get", 0, "customer", "acme"),
		callsWith(100, "put", 3, "customer", "bolt"), callsWith(30, "put", 3, "customer", "acme"),
		callsWith(10, "retry", 3, span.KeyEventName, "exception"))...)})
	for _, want := range []struct {
		operation, key, value string
		from, to              int
		doubts                bool
	}{
		{"get", "customer", "acme", 0, 1, false},
		{"get", "customer", "acme", 3, 4, false},
		{"get", "customer", "acme", 0, 4, false},
		{"put", "customer", "acme", 3, 4, false},
		{"retry", "exception.message", "refused", 3, 4, true},
		{"retry", "retry.reason", "throttled", 3, 4, true},
		{"retry", "customer", "acme", 3, 4, false},
		{"put", "exception.message", "refused", 3, 4, false},
		{"put", "otel.scope.version", "2.0.0", 3, 4, true},
	} {
		found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{Service: "back", From: at(want.from), To: at(want.to)},
			Operation: want.operation, Tags: map[string]string{want.key: want.value}, Limit: 100})
		if err != nil {
			t.Fatal(err)
		}
		if len(found.Unknown) > 0 != want.doubts {
			t.Errorf("%+v: %d traces, and the doubts %q", want, len(found.Traces), found.Unknown)
		}
	}
}

// wideTrace has a root in the second window, and its children in the first.
func wideTrace(t *testing.T, children int) *querytest.Center {
	steps := []step{{"r0", "batch", span.KindServer, 0, 1, 1, false}}
	return deliverSteps(t, 2, append(steps, slices.Repeat([]step{{"r0", "batch", span.KindInternal, 1, 0, 0, false}}, children)...))
}

func TestASearchJudgesACutTraceOnceInEachWindowAndHeedsItsContext(t *testing.T) {
	c, judged := wideTrace(t, 400), 0
	q := query.TraceQuery{Match: func(*regen.Trace) bool { judged++; return false }}
	if _, err := c.Search(t.Context(), q); err != nil || judged > 2*likeTraces {
		t.Errorf("%d traces were judged %d times: %v", likeTraces, judged, err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	judged, q.Match = 0, func(*regen.Trace) bool { judged++; cancel(); return false }
	if _, err := c.Search(ctx, q); !errors.Is(err, context.Canceled) || judged > 1 {
		t.Errorf("%d traces were judged: %v", judged, err)
	}
}

func TestATraceThatIsTooLargeToShowIsRefusedButExported(t *testing.T) {
	roomy := wideTrace(t, 400)
	all, err := roomy.Search(t.Context(), query.TraceQuery{})
	if err != nil || len(all.Traces) != likeTraces {
		t.Fatal(all, err)
	}
	small := &querytest.Center{Engine: query.New(roomy.Ledger, roomy.Store, query.Limits{MemoryBytes: 3 << 19})}
	if found, err := small.Search(t.Context(), query.TraceQuery{}); err != nil || len(found.Traces) > 0 || len(found.Unknown) == 0 {
		t.Errorf("the search has traces, or does not say why not: %v", err)
	}
	if _, err := small.Lookup(t.Context(), all.Traces[0].ID); !errors.Is(err, query.ErrLimit) {
		t.Errorf("the look-up gave %v", err)
	}
	if n := len(exported(t, small, query.TraceQuery{})); n != 401*likeTraces {
		t.Errorf("%d spans were exported", n)
	}
}
