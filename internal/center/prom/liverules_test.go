package prom

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/center/recent"
)

const liveRule = `sum by (service_name) (increase(tracefold_live_requests_total[30s])) > 5 * histogram_count(rate(tracefold_live_request_seconds[1m]))`

func TestALiveRuleWaitsForNoOtherQuery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(querytest.New(t, ledger.Config{}).Engine, Config{Window: time.Minute, Live: recent.New(1 << 20)})
		if !s.running.TryAcquire(maxRunning) || !s.light.TryAcquire(maxRunning) {
			t.Fatal("the queues are not empty")
		}
		for text, answered := range map[string]bool{liveRule: true, `sum(traces_spanmetrics_calls_total)`: false} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := s.Run(ctx, Query{Text: text, Start: time.Now()}); (err == nil) != answered {
				t.Errorf("while other queries fill the queues, %s gives the error %v", text, err)
			}
			cancel()
		}
	})
}

func TestOnlyLiveRulesPassOtherRequestsAndAllKeepTheirBodies(t *testing.T) {
	echo := func(name string) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, name, len(r.FormValue("query"))) })
	}
	h := LiveRulesTo(echo("rule"), echo("other"))
	for _, c := range []struct{ path, text, want string }{
		{"query", liveRule, "rule"},
		{"query_range", liveRule, "other"},
		{"query", liveRule + ` + sum(traces_spanmetrics_calls_total)`, "other"},
		{"query", `max_over_time(tracefold_live_requests_total[5m:1s])`, "other"},
		{"query", `{__name__=~"tracefold_live.*|traces.*"}`, "other"},
		{"query", `1`, "other"},
		{"query", `sum(`, "other"},
		{"query", liveRule + strings.Repeat(" ", 2*maxBodyBytes), "other"},
	} {
		form := url.Values{"query": {c.text}}.Encode()
		post := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/api/v1/"+c.path, strings.NewReader(form))
		post.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		for _, r := range []*http.Request{post, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/api/v1/"+c.path+"?"+form, nil)} {
			w := httptest.NewRecorder()
			if h.ServeHTTP(w, r); w.Body.String() != fmt.Sprint(c.want, len(c.text)) {
				t.Errorf("%s %s of %.200s goes to %s, want %s%d", r.Method, c.path, c.text, w.Body, c.want, len(c.text))
			}
		}
	}
}
