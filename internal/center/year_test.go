package center_test

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/analysis"
	"tracefold/internal/center/api"
	"tracefold/internal/center/ledger"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/prom"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/webui"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/stacks"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// TestQuestionsAboutMonths asks a center with the default ages about 40 days, in which each window has one profile and four calls.
// One call fails in each window of every fifth day.
func TestQuestionsAboutMonths(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const window, day = 5 * time.Minute, 24 * time.Hour
		s := &site{Center: querytest.New(t, querytest.Within(ledger.DefaultLimits)), t: t, mux: http.NewServeMux()}
		api.Mount(s.mux, s.Engine)
		webui.Mount(s.mux, s.Engine, analysis.New(s.Engine), nil)
		prom.New(s.Engine, prom.Config{Window: window}).Mount(s.mux)
		end := time.Now().Add(-day)
		for start := end.Add(-40*day + 7*window); start.Before(end); start = start.Add(window) {
			s.Deliver("r1", steadyWindow(t, start, window, start.Unix()/86400%5 == 0))
		}
		time.Sleep(5 * time.Minute)
		if n := len(s.Ledger.Cached().Region("r1").Records); n > int(2*day/window)+2 {
			t.Errorf("%d windows still have their records", n)
		}

		askAboutMonthsAsGrafana(s, window, end)

		promQL := func(expr string, at time.Time, want float64, widened bool) {
			t.Helper()
			var answer struct {
				Data            struct{ Result []struct{ Value [2]any } }
				Warnings, Infos []string
			}
			body := s.get("/api/v1/query?"+url.Values{"query": {expr}, "time": {fmt.Sprint(at.Unix())}}.Encode(), http.StatusOK, &answer)
			if len(answer.Data.Result) != 1 || answer.Data.Result[0].Value[1] != fmt.Sprint(want) || len(answer.Warnings) > 0 || strings.Contains(body, "widened") != widened {
				t.Errorf("%s at %s is not %v: %s", expr, at, want, body)
			}
		}
		const calls, failures = `sum(increase(traces_span_metrics_calls_total{service_name="back"}[30d]))`, `sum(increase(traces_span_metrics_calls_total{service_name="back",status_code="STATUS_CODE_ERROR"}[30d]))`
		promQL(calls, end, 30*288*4, false)
		promQL(failures, end, 6*288, false)
		promQL("1 - "+failures+" / "+calls+" / 0.1", end, 0.5, false) // what is left of a budget of 10%
		promQL(calls, end.Add(-window), 30*288*4, true)
		promQL(`round(sum(rate(traces_span_metrics_calls_total{service_name="back"}[5m])) * 3e6)`, end.Add(-38*day+window), 4e4, true)

		var operations struct {
			Operations []struct{ Count uint64 }
			Notes      []mark.Mark
		}
		between := func(name string, from, to time.Time) string {
			return fmt.Sprintf("&%sfrom=%d&%[1]sto=%[3]d", name, from.Unix(), to.Unix())
		}
		body := s.get("/tracefold/v1/operations?service=back"+between("", end.Add(-38*day), end.Add(-38*day+window)), http.StatusOK, &operations)
		if len(operations.Operations) != 1 || operations.Operations[0].Count != 12*4 || len(operations.Notes) != 1 || operations.Notes[0].Reason != mark.Widened.With("1 hour") {
			t.Errorf("a window of which only its hour is kept: %s", body)
		}

		year := between("", end.Add(-365*day), end)
		var charts struct {
			Step  float64
			Total struct{ Rate []*float64 }
		}
		body = s.get("/ui/api/series?service=back"+year, http.StatusOK, &charts)
		drawn := slices.DeleteFunc(charts.Total.Rate, func(rate *float64) bool { return rate == nil || math.Abs(*rate*300-4) > 1e-4 })
		if charts.Step != (2*day).Seconds() || len(drawn) < 20 || len(drawn) > 21 {
			t.Errorf("a year's chart: %.2000s", body)
		}
		for _, route := range []string{"windows?", "windows?service=back", "services?", "changes?", "changes?service=back"} {
			if body := s.get("/ui/api/"+route+year, http.StatusOK, new(any)); strings.Count(body, `"measure"`) != strings.Count(body, `"measure":"errors"`) {
				t.Errorf("only the failures have changed: %s", body)
			}
		}

		// Every rate is the same a month earlier, however far that range is widened.
		for _, back := range []time.Duration{3 * day, 30 * day, 37 * day} {
			from, to := end.Add(-9*window), end.Add(-2*window)
			ranges := between("", from, to) + between("base_", from.Add(-back), to.Add(-back))
			for route, rows := range map[string]int{"breakdown?by=operation": 1, "values?key=tenant": 2} {
				var table struct {
					Rows []struct {
						Rate   float64
						Before struct{ Rate float64 }
					}
				}
				body := s.get("/ui/api/"+route+"&service=back"+ranges, http.StatusOK, &table)
				if len(table.Rows) != rows || table.Rows[0].Rate == 0 || math.Abs(table.Rows[0].Before.Rate/table.Rows[0].Rate-1) > 1e-4 {
					t.Errorf("%s against %s earlier: %.1500s", route, back, body)
				}
			}
			var profile struct {
				Cores  float64
				Before float64 `json:"cores_before"`
			}
			if body := s.get("/ui/api/profile?service=back"+ranges, http.StatusOK, &profile); profile.Cores == 0 || math.Abs(profile.Before/profile.Cores-1) > 1e-4 {
				t.Errorf("a profile against %s earlier: %s", back, body)
			}
		}
	})
}

func steadyWindow(t *testing.T, start time.Time, length time.Duration, fails bool) spool.Window {
	cfg := model.Config{Window: length}
	f := model.NewFitter(cfg)
	for i, tenant := range []string{"acme", "acme", "acme", "birch"} {
		call := querytest.Call(uint64(i+1), "op", start.Add(time.Second), time.Millisecond, span.StatusOK)
		if call.Spans[1].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, tenant)}}; fails && i == 0 {
			call.Spans[1].Status = span.StatusError
		}
		f.AddTrace(call.ID, call.Spans)
	}
	p, err := stacks.ParseFolded([]byte("main;work 1000"), stacks.Meta{Labels: map[string]string{"service_name": "back"}})
	if err != nil || f.AddProfile(p.Body, start.UnixNano()) != nil {
		t.Fatal(err)
	}
	file, err := model.Finish(cfg, model.Budget{}, f.Seal())
	if err != nil {
		t.Fatal(err)
	}
	return spool.Window{Start: start, Model: file}
}
