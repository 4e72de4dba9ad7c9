package center_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"time"

	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/pyroscope"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/prom"
)

// askAboutMonthsAsGrafana checks that the steady traffic of TestQuestionsAboutMonths is drawn as steady, however long the steps of its history are.
func askAboutMonthsAsGrafana(s *site, window time.Duration, end time.Time) {
	data := grafana.Source{Engine: s.Engine, Metrics: prom.New(s.Engine, prom.Config{Window: window})}
	tempo.Mount(s.mux, data, nil)
	pyroscope.Mount(s.mux, data)
	for _, days := range []time.Duration{1, 3, 30, 38} {
		from := end.Add(-days*24*time.Hour + window)
		to := from.Add(3 * time.Hour)
		graph := tempotest.Get[tempotest.Range](tempotest.Client{T: s.t, Handler: s.mux}, "metrics/query_range",
			"q", `{ .service.name = "back" } | rate()`, "start", from.Unix(), "end", to.Unix(), "step", "1m", "exemplars", 0)
		if points := graph.Series[0].Samples; len(points) < 3 || graph.Status != "" || slices.ContainsFunc(points, func(p tempotest.Sample) bool { return p.Value != 4/window.Seconds() }) {
			s.t.Errorf("TraceQL's rate %d days ago: %+v", days, graph)
		}

		r, w := httptest.NewRequestWithContext(s.t.Context(), http.MethodPost, "/querier.v1.QuerierService/SelectSeries", strings.NewReader(fmt.Sprintf(
			`{"profileTypeID": "process_cpu:cpu:nanoseconds:cpu:nanoseconds", "labelSelector": "{service_name=~'b.*'}", "start": %d, "end": %d, "step": 60}`,
			from.UnixMilli(), to.UnixMilli()))), httptest.NewRecorder()
		r.Header.Set("Content-Type", "application/json")
		s.mux.ServeHTTP(w, r)
		type point struct{ Value float64 }
		var profiles struct{ Series []struct{ Points []point } }
		if err := json.Unmarshal(w.Body.Bytes(), &profiles); err != nil || len(profiles.Series) != 1 || len(profiles.Series[0].Points) != 180 ||
			slices.ContainsFunc(profiles.Series[0].Points, func(p point) bool { return math.Abs(p.Value-2e9) > 1 }) {
			s.t.Errorf("Pyroscope's series %d days ago: %.1000s", days, w.Body)
		}
	}
}
