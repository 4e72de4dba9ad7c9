package history

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/archive"
	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/pyroscope"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/jaeger"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/webui"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/span/search"
	"tracefold/test/routes"
)

const (
	window = 10 * time.Minute
	day    = 24 * time.Hour
	// address is only a name: the site's client uses no network.
	address = "http://center.test"
)

// site is a center with all its interfaces, and with no real traces.
type site struct {
	*querytest.Center
	*http.ServeMux
	t      *testing.T
	client *http.Client
}

func newSite(t *testing.T, limits ledger.Limits) *site {
	return siteOf(t, querytest.New(t, querytest.Within(limits)))
}

func siteOf(t *testing.T, c *querytest.Center) *site {
	s := &site{Center: c, ServeMux: http.NewServeMux(), t: t}
	s.client = &http.Client{Transport: s}
	metrics := prom.New(s.Engine, prom.Config{Window: window})
	data := grafana.Source{Engine: s.Engine, Metrics: metrics}
	api.Mount(s.ServeMux, s.Engine)
	analysis.New(s.Engine).Mount(s.ServeMux)
	webui.Mount(s.ServeMux, s.Engine, nil)
	metrics.Mount(s.ServeMux)
	jaeger.Mount(s.ServeMux, s.Engine, noRealTraces{}, metrics)
	tempo.Mount(s.ServeMux, data, noRealTraces{})
	pyroscope.Mount(s.ServeMux, data)
	return s
}

// RoundTrip answers without a network, so that the test can run in simulated time.
func (s *site) RoundTrip(r *http.Request) (*http.Response, error) {
	w, r := httptest.NewRecorder(), r.Clone(r.Context())
	if r.Body == nil {
		r.Body = http.NoBody
	}
	s.ServeHTTP(w, r)
	return w.Result(), nil
}

// get decodes a route's answer, and returns it as text too.
func (s *site) get(path string, into any) string {
	s.t.Helper()
	status, answer := routes.Answer(s.t, s.client, address, routes.Get(path))
	if err := json.NewDecoder(bytes.NewReader(answer)).Decode(into); status != http.StatusOK || err != nil {
		s.t.Fatalf("%s: %d, %v: %.500s", path, status, err, answer)
	}
	return string(answer)
}

func (s *site) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// fit returns the model of a window with some traces, and with a profile of the service back.
func (s *site) fit(start time.Time, version string, traces ...querytest.Trace) []byte {
	cfg := model.Config{Window: window}
	f := model.NewFitter(cfg)
	for _, t := range traces {
		f.AddTrace(t.ID, t.Spans)
	}
	p, err := stacks.ParseFolded([]byte("main;work 1000"), stacks.Meta{Labels: map[string]string{"service_name": "back", "version": version}})
	s.must(err)
	s.must(f.AddProfile(p.Body, start.UnixNano()))
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	s.must(err)
	return file
}

type noRealTraces struct{}

func (noRealTraces) Search(context.Context, archive.Query) (*archive.Results, error) {
	return new(archive.Results), nil
}

func (noRealTraces) SearchRings(context.Context, archive.RingQuery) (*archive.RingResults, error) {
	return new(archive.RingResults), nil
}

func (noRealTraces) Get(context.Context, span.TraceID) (*archive.Trace, error) {
	return nil, query.ErrNotFound
}

func (noRealTraces) Examples(context.Context, archive.ExampleQuery) ([]archive.Example, error) {
	return nil, nil
}

func (noRealTraces) CountRings(context.Context, map[string]search.Count) ([]archive.RegionCounts, error) {
	return nil, nil
}
