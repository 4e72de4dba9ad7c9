package exact_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/query"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/span/search"
)

func (w *world) searchRoute(h http.Handler, parameters string) (found archive.RingResults) {
	w.t.Helper()
	answer := httptest.NewRecorder()
	h.ServeHTTP(answer, httptest.NewRequestWithContext(w.t.Context(), http.MethodGet, archive.SearchPath+"?"+parameters, nil))
	lines := strings.Split(strings.TrimSpace(answer.Body.String()), "\n")
	if err := json.Unmarshal([]byte(lines[len(lines)-1]), &found); err != nil || !found.Done {
		w.t.Fatalf("%s: %v: %s", parameters, err, answer.Body)
	}
	return found
}

func TestAnOrderThatWasOpenedIsFoundOnceTheRingsHaveLostIt(t *testing.T) {
	o := searched
	o.ring = 256 << 10
	simulate(t, o, func(w *world) {
		s := &shop{world: w}
		s.sell(2, 2)
		client, _ := w.grafana()
		if found := w.searchRoute(client.Handler, "value=ORD-0"); len(found.Traces) != 1 {
			w.t.Fatalf("a new order: %+v", found)
		}
		w.recall(s.orders[0])
		w.play(time.Minute, 10, 8000, w.randomID)
		if found, _ := w.search(order(0)); len(found.Traces) > 0 {
			w.t.Fatal("the rings still have the order")
		}
		for parameters, want := range map[string]int{
			"value=ORD-0": 1, "value=ORD-0&stream=true": 1, "attr=order.id=ORD-0&region=r1": 1, "value=ORD-0&region=r2": 0, "value=ORD-0&service=none": 0,
			fmt.Sprint("value=ORD-0&from=", time.Now().Unix()-30): 0,
		} {
			found := w.searchRoute(client.Handler, parameters)
			if len(found.Traces) != want || found.Complete || want == 1 && (found.Traces[0].ID != s.orders[0].String() || found.Traces[0].Matches != 1) {
				w.t.Errorf("%s finds %+v", parameters, found)
			}
		}
	})
}

// The index, the rings' reader of protobuf and the test of decoded spans must all agree.
func TestAValueIsFoundInTheRingsByEachWayToWriteIt(t *testing.T) {
	values := []any{1e-7, "", "u7", 42, "42", true, []any{"a", 1e-7}, []any{1e-7, "a"}, []any{}, map[string]any{"city": "Oslo", "zip": 150}, []byte{1, 2}}
	simulate(t, searched, func(w *world) {
		s, sent := &shop{world: w}, map[string]pcommon.Value{}
		for _, value := range values {
			id := w.randomID()
			td, _ := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(exacttest.Request("shop", exacttest.Span{Trace: id, ID: 1, End: time.Now()}))
			sent[id.String()] = td.ResourceSpans().At(0).ScopeSpans().At(0).Spans().At(0).Attributes().PutEmpty("k")
			if err := sent[id.String()].FromRaw(value); err != nil {
				w.t.Fatal(err)
			}
			s.deliver("r1", td)
		}
		time.Sleep(time.Minute)
		for text, want := range map[string]int{
			"1e-7": 3, "0.0000001": 3, "": 1, "42": 2, "42.0": 1, "true": 1, "a": 2, `["a",1e-7]`: 1, `[ "a", 1e-7 ]`: 1, `["a"]`: 0, "[]": 1,
			`{"zip":150,"city":"Oslo"}`: 1, `{"city":"Oslo"}`: 0, "Oslo": 1, "AQI=": 1, "u": 0,
		} {
			var decoded []string
			for id, value := range sent {
				if search.ValueOf(text).Matches(value) {
					decoded = append(decoded, id)
				}
			}
			slices.Sort(decoded)
			_, equal := w.search(archive.RingQuery{Query: search.Spans(search.Has("k", text))})
			_, others := w.search(archive.RingQuery{Query: search.Spans(search.Condition{Field: search.OfSpan, Key: "k", Op: search.NotEqual, Value: text})})
			if len(equal) != want || !slices.Equal(equal, decoded) || slices.ContainsFunc(others, func(id string) bool { return slices.Contains(equal, id) }) {
				w.t.Errorf("%q finds %v in the rings and %v among decoded spans, want %d; != finds %v", text, equal, decoded, want, others)
			}
		}
	})
}

func TestNoExemplarIsOfATraceThatIsTooLargeToShow(t *testing.T) {
	simulate(t, usual, func(w *world) {
		ctx, _ := lookUpLargeTrace(w, 100_000)
		q := archive.ExampleQuery{
			From: bubbleStart, To: time.Now(), Parts: 1, May: func(string, string, bool, time.Duration) bool { return true }, Takes: func(archive.Example) bool { return true },
		}
		time.Sleep(time.Minute)
		within, err := w.archive().Examples(ctx, q)
		unlimited, other := w.archive().Examples(w.t.Context(), q)
		if len(within) > 0 || len(unlimited) != 1 || err != nil || other != nil {
			w.t.Errorf("there are %d exemplars, and %d without a limit: %v, %v", len(within), len(unlimited), err, other)
		}
	})
}

// Past a query's memory, a trace's further spans stay encoded, and are not in Part.Traces.
func TestTraceQLMatchesEverySpanOfAVeryLargeTrace(t *testing.T) {
	simulate(t, searched, func(w *world) {
		id := w.randomID()
		for i := range uint64(200) {
			w.send("r1", "front", exacttest.Span{Trace: id, ID: 1 + i, End: time.Now()})
		}
		time.Sleep(time.Minute)
		client, _ := w.grafanaWithin(query.Limits{MemoryBytes: 100_000})
		for q, want := range map[string]uint32{"{}": 200, "{} | count() = 200": 200, `{ span:id = "c8" }`: 1, `{ span:id = "1" }`: 1} {
			if found := tempotest.Get[tempotest.Search](client, "search", "q", q); len(found.Traces) != 1 || found.Traces[0].SpanSet.Matched != want {
				w.t.Errorf("%s finds %+v, want %d spans", q, found, want)
			}
		}
	})
}
