package exact_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/grafana"
	"tracefold/internal/center/grafana/tempo"
	"tracefold/internal/center/grafana/tempo/tempotest"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
	"tracefold/internal/span/exact/exacttest"
	"tracefold/internal/testenv"
)

// grafana serves Tempo's and Prometheus's APIs from the world's real traces, and from a ledger that the test fills.
func (w *world) grafana() (tempotest.Client, *querytest.Center) {
	return w.grafanaWithin(query.Limits{})
}

func (w *world) grafanaWithin(limits query.Limits) (tempotest.Client, *querytest.Center) {
	data, mux, a := querytest.New(w.t, ledger.Config{Regions: []string{"r1", "r2"}, Window: time.Minute}), http.NewServeMux(), w.archive()
	data.Engine = query.New(data.Ledger, data.Store, limits)
	metrics := prom.New(data.Engine, prom.Config{Window: time.Minute, Examples: a.Examples})
	metrics.Mount(mux)
	a.Mount(mux, data.Engine, metrics.Unheard)
	tempo.Mount(mux, grafana.Source{Engine: data.Engine, Metrics: metrics}, a)
	return tempotest.Client{T: w.t, Handler: mux}, data
}

func TestTraceQLFindsExactlyWhatAScanOfTheSentRequestsFinds(t *testing.T) {
	testenv.Long(t)
	simulate(t, searched, func(w *world) {
		t := w.t
		w.rng = rand.New(rand.NewPCG(*searchSeed, 36))
		s := &shop{world: w}
		s.all.AllOperators = true
		s.sell(60, 4)
		client, _ := w.grafana()
		some := 0
		for asked := 0; asked < 250; {
			c := s.all.Draw(w.rng)
			q, ok := c.TraceQL()
			if !ok {
				continue
			}
			parameters := []any{"q", q, "limit", 1000}
			if asked++; !c.From.IsZero() {
				parameters = append(parameters, "start", c.From.UnixNano(), "end", c.To.UnixNano())
			}
			if ids := tempotest.Get[tempotest.Search](client, "search", parameters...).IDs(); !slices.Equal(ids, c.Want) {
				t.Fatalf("%s from %s to %s: found %d traces, want %d", q, c.From, c.To, len(ids), len(c.Want))
			}
			if len(c.Want) > 0 && len(c.Want) < len(s.orders) {
				some++
			}
		}
		if some < 100 {
			t.Errorf("only %d queries told the traces apart", some)
		}
	})
}

func TestAnExemplarIsTheSlowestRealSpanOfItsSeries(t *testing.T) {
	o := usual
	o.oneIn = 1
	simulate(t, o, func(w *world) {
		t := w.t
		client, data := w.grafana()
		time.Sleep(time.Until(bubbleStart.Add(time.Minute)))
		from, slowest := time.Now(), []string{}
		for second := range 30 {
			for i, name := range []string{"get", "get", "put"} {
				s := exacttest.Span{Trace: w.randomID(), ID: 1, Name: name, End: time.Now(), Duration: time.Duration(100*i+second) * time.Millisecond}
				if w.send("r1", "back", s); i == 1 {
					slowest = append(slowest, fmt.Sprint(s.Trace, " ", 100+second, " ", s.End.Unix()))
				}
			}
			w.send("r2", "back", exacttest.Span{Trace: w.randomID(), ID: 1, Name: "get", End: time.Now(), Duration: time.Second})
			time.Sleep(time.Second)
		}
		time.Sleep(2 * time.Minute)
		data.Deliver("r1", spool.Window{Start: from, Model: querytest.Fit(t, time.Minute, querytest.Call(1, "get", from.Add(time.Second), time.Second/10, span.StatusUnset))})

		for selector, want := range map[string][]string{
			`traces_span_metrics_duration_milliseconds_bucket{service_name="back", span_name=~"g.*", region="r1", le="+Inf"}`: slowest,
			`traces_span_metrics_duration_milliseconds{http_route="/a"}`:                                                      nil,
			`traces_span_metrics_duration_milliseconds{status_code="STATUS_CODE_ERROR"}`:                                      nil,
			`traces_span_metrics_calls_total`:                                                                                 nil,
		} {
			v := url.Values{"query": {"histogram_quantile(0.99, sum by (le) (rate(" + selector + "[1m])))"}, "start": {fmt.Sprint(from.Unix())}, "end": {fmt.Sprint(from.Unix() + 60)}}
			answer := httptest.NewRecorder()
			client.Handler.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/query_exemplars?"+v.Encode(), nil))
			var found struct {
				Data []struct {
					SeriesLabels map[string]string
					Exemplars    []struct {
						Labels    map[string]string
						Value     string
						Timestamp float64
					}
				}
			}
			err := json.Unmarshal(answer.Body.Bytes(), &found)
			var got []string
			for _, series := range found.Data {
				for _, e := range series.Exemplars {
					got = append(got, fmt.Sprintf("%s %s %.0f", e.Labels["trace_id"], e.Value, e.Timestamp))
				}
			}
			if err != nil || answer.Code != http.StatusOK || !slices.Equal(got, want) || want != nil && found.Data[0].SeriesLabels["span_name"] != "get" {
				t.Errorf("%s: %v: %s", selector, err, answer.Body)
			}
		}

		id, _, _ := strings.Cut(slowest[29], " ")
		graph := tempotest.Get[tempotest.Range](client, "metrics/query_range",
			"q", `{ name = "get" && .service.name = "back" && .cloud.region = "r1" } | quantile_over_time(duration, .99)`, "start", from.Unix(), "end", from.Unix()+60)
		if e := graph.Series[0].Exemplars; len(e) != 1 || string(e[0].Labels) != `trace:id="`+id+`"` || e[0].Value != 0.129 {
			t.Errorf("TraceQL's graph has the exemplars %+v", e)
		}
		if td, _ := client.Trace(id); td.SpanCount() != 1 {
			t.Errorf("the exemplar's trace has %d spans", td.SpanCount())
		}
	})
}
