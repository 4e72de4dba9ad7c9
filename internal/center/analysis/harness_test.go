package analysis

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/tools/workload"
)

// at is the start of a window.
func at(minute int) time.Time { return time.Date(2026, 3, 2, 10, minute, 0, 0, time.UTC) }

// MountPages adds the pages' routes to mux. pages_test.go sets it.
var MountPages func(*http.ServeMux, *query.Engine)

// summary is a trace in the pages' lists.
type summary struct {
	ID        string
	Real      bool
	SpanCount int `json:"span_count"`
	Errors    int
	Start     time.Time
	Duration  int64 `json:"duration_ns"`
}

// waterfall is a trace as its page shows it.
type waterfall struct {
	summary
	Spans []bar
}

type bar struct {
	Service    string
	Failed     bool
	Attributes []detail
}

type detail [2]string

// site is the UI of a center in memory.
type site struct {
	*querytest.Center
	t   testing.TB
	mux *http.ServeMux
}

func newSite(t testing.TB) *site { return siteOf(t, querytest.New(t, ledger.Config{})) }

func siteOf(t testing.TB, c *querytest.Center) *site {
	s := &site{c, t, http.NewServeMux()}
	MountPages(s.mux, s.Engine)
	New(s.Engine).Mount(s.mux)
	return s
}

func (s *site) request(path string) *httptest.ResponseRecorder {
	w := httptest.NewRecorder()
	s.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
	return w
}

// await waits for something that the ledger does in the background.
func (s *site) await(done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatal("it did not happen")
		}
	}
}

// route is the path of a route for some minutes. More is pairs of names and values.
func route(name string, from, to int, more ...any) string {
	v := url.Values{"from": {fmt.Sprint(at(from).Unix())}, "to": {fmt.Sprint(at(to).Unix())}}
	for i := 0; i < len(more); i += 2 {
		v.Set(fmt.Sprint(more[i]), fmt.Sprint(more[i+1]))
	}
	return "/ui/api/" + name + "?" + v.Encode()
}

func get[T any](s *site, path string) (answer T) {
	s.t.Helper()
	w := s.request(path)
	if err := json.Unmarshal(w.Body.Bytes(), &answer); err != nil || w.Code != http.StatusOK {
		s.t.Fatalf("GET %s: %d %.300s: %v", path, w.Code, w.Body, err)
	}
	return answer
}

// fit models one minute of a region's workload, with the profiles of one service. If any services are named, it keeps only their spans.
func fit(t testing.TB, g *workload.Generator, region, minute int, profiled string, only ...string) spool.Window {
	cfg := model.Config{MemoryBytes: 1 << 30}
	f := model.NewFitter(cfg)
	for trace := range g.Traces(region, at(minute), at(minute+1)) {
		spans := slices.DeleteFunc(trace.Spans, func(s span.Span) bool { return only != nil && !slices.Contains(only, s.Op.Service) })
		if len(spans) > 0 {
			f.AddTrace(trace.ID, spans)
		}
	}
	for p := range g.Profiles(region, at(minute), at(minute+1)) {
		if p.Service != profiled {
			continue
		}
		var pprof bytes.Buffer
		_ = p.Build().WriteUncompressed(&pprof)
		c, _ := stacks.Compact(pprof.Bytes(), stacks.Meta{Labels: p.Labels}) // AddProfile reports a failure
		if err := f.AddProfile(c.Body, p.End.UnixNano()); err != nil {
			t.Error(err)
		}
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Error(err)
	}
	return spool.Window{Start: at(minute), Model: file}
}

type changesAnswer struct {
	Changes []change
	Unknown []string
	Judged  bool
}
