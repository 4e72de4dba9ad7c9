package jaeger

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// tenTraces is an archive whose searches find one trace ten times.
type tenTraces struct{ oneTrace }

func (a tenTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	found := new(archive.Results)
	for range 10 {
		found.Traces = append(found.Traces, a.oneTrace())
	}
	return found, nil
}

// smallCenter has ten real and ten regenerated traces of one span with some attributes. A query may take memory bytes.
func smallCenter(t *testing.T, memory int64, attributes map[string]string) (*query.Engine, func(path string) *httptest.ResponseRecorder) {
	data, at := querytest.New(t, ledger.Config{}), time.Now().Add(-time.Hour).Truncate(time.Minute)
	var traces []querytest.Trace
	for i := range byte(10) {
		sp := span.Span{ID: 1, Start: at.UnixNano() + 1e9, End: at.UnixNano() + 2e9, Op: span.NewOp("back", "get", span.KindServer), Resource: span.NewResource(nil)}
		for key, value := range attributes {
			sp.Attrs = append(sp.Attrs, span.Attr{Pair: span.NewPair(key, span.TypeString, value)})
		}
		sp.Derive()
		traces = append(traces, querytest.Trace{ID: span.TraceID{i + 1}, Spans: []span.Span{sp}})
	}
	data.Deliver("r1", spool.Window{Start: at, Model: querytest.Fit(t, time.Minute, traces...)})
	data.Deliver("r1", spool.Window{Start: at.Add(time.Minute), Model: querytest.Fit(t, time.Minute)})
	e, mux := query.New(data.Ledger, data.Store, query.Limits{MemoryBytes: memory}), http.NewServeMux()
	Mount(mux, e, tenTraces{func() *archive.Trace {
		kept := realTrace(at)
		for located := range fromArchive(kept).spans {
			for key, value := range attributes {
				located.Span.Attributes().PutStr(key, value)
			}
		}
		return kept
	}}, prom.New(e, prom.Config{Window: time.Minute}))
	return e, func(path string) *httptest.ResponseRecorder {
		w := httptest.NewRecorder()
		mux.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), "GET", path, nil))
		return w
	}
}

// Each of these spans takes about 25 kB to write, and a query may take 120.
func TestAnAnswerHasRoomByWhatItsSpansTake(t *testing.T) {
	many := map[string]string{}
	for i := range 100 {
		many[fmt.Sprint("flag.", i)] = "y"
	}
	for name, attributes := range map[string]map[string]string{
		"many attributes": many, "escapes": {"body": strings.Repeat("<>", 480)}, "a long value": {"body": strings.Repeat("x", 5800)},
	} {
		_, get := smallCenter(t, 120_000, attributes)
		for tag, wantReal := range map[string]int{"": 2, "&tag=tracefold.synthetic:true": 0, "&tag=tracefold.synthetic:false": 4} {
			w := get("/api/traces?service=back" + tag)
			var answer struct{ Data []legacyTrace }
			err := json.Unmarshal(w.Body.Bytes(), &answer)
			kept := 0
			for _, trace := range answer.Data {
				if trace.TraceID == realID {
					kept++
				}
			}
			warnings := strings.Join(w.Header().Values(api.WarningHeader), "; ")
			if err != nil || len(answer.Data) != 4 || kept != wantReal || !strings.Contains(warnings, "no room") {
				t.Errorf("%s, %q: status %d, %d traces, %d real, with %q: %v", name, tag, w.Code, len(answer.Data), kept, warnings, err)
			}
		}
	}
}

func TestRealTracesCountAsMemory(t *testing.T) {
	long := map[string]string{"body": strings.Repeat("x", 5800)}
	_, get := smallCenter(t, 20_000, long)
	if w := get("/api/traces/" + realID); w.Code != http.StatusUnprocessableEntity || !strings.Contains(w.Body.String(), "format=protobuf") {
		t.Errorf("a trace that is too large: %d %.200s", w.Code, w.Body)
	}

	e, get := smallCenter(t, 120_000, long)
	want := func(status int) {
		t.Helper()
		for _, path := range []string{"/api/traces/" + realID, "/api/v3/traces/" + realID, "/api/traces?tag=tracefold.synthetic:false"} {
			if w := get(path); w.Code != status {
				t.Errorf("%s: %d, want %d: %.200s", path, w.Code, status, w.Body)
			}
		}
	}
	var writing []func()
	for range 2 {
		ctx, done := e.Answering(t.Context())
		if writing = append(writing, done); query.Show(ctx, 115_000) != nil {
			t.Fatal("there is no room for two answers")
		}
	}
	want(http.StatusServiceUnavailable)
	writing[0]()
	want(http.StatusOK)
	writing[1]()
}
