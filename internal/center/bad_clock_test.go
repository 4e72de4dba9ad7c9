package center_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"tracefold/internal/span"
)

// misdate marks the last spans of the last n traces as an edge does those that it counts at their arrival.
func (s *site) misdate(n int) {
	for _, trace := range s.pending["r1"][len(s.pending["r1"])-n:] {
		trace.Spans[len(trace.Spans)-1].Flags |= span.BadClock
	}
}

// namesABadClock reports whether an answer does, in its body or in a header.
func (s *site) namesABadClock(path string) bool {
	s.t.Helper()
	w := httptest.NewRecorder()
	if s.mux.ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil)); w.Code != http.StatusOK {
		s.t.Errorf("%s: %d %s", path, w.Code, w.Body)
	}
	return strings.Contains(strings.ReplaceAll(fmt.Sprint(w.Header(), w.Body), "_", " "), "bad clock")
}

func TestEveryAnswerAboutAServiceSaysThatItsClockWasBad(t *testing.T) {
	withSite(t, func(s *site) {
		traffic := func() {
			s.send(3, "shop GET server 9ms", "cart GET server 2ms")
			s.send(3, "front GET server 9ms", "backlog GET server 2ms failed")
		}
		traffic()
		s.deliver("r1")
		before, during := s.window.Add(-time.Minute), s.window
		traffic()
		s.misdate(3)
		s.deliver("r1")
		promQL := func(expr string) string { return "/api/v1/query?time=END&query=" + url.QueryEscape(expr) }
		const own, jaeger = "/tracefold/v1/%s&from=START&to=END", "&start=START000000&end=END000000"
		check := func(path, service string, start time.Time, want bool) {
			t.Helper()
			path = strings.NewReplacer("NAME", service, "START", fmt.Sprint(start.Unix()), "END", fmt.Sprint(start.Unix()+60)).Replace(path)
			if s.namesABadClock(path) != want {
				t.Errorf("%s names a bad clock: %t", path, !want)
			}
		}
		for _, path := range []string{
			fmt.Sprintf(own, "operations?service=NAME"), fmt.Sprintf(own, "timeline?service=NAME"),
			fmt.Sprintf(own, "edges?callers=true&service=NAME"), fmt.Sprintf(own, "export?service=NAME"), fmt.Sprintf(own, "profile?service=NAME"),
			fmt.Sprintf(own, "profiles?service=NAME"),
			"/api/traces?service=NAME" + jaeger, "/api/v3/traces?query.serviceName=NAME&query.startTimeMin=START&query.startTimeMax=END",
			"/api/metrics/errors?service=NAME&endTs=END000&lookback=0&ratePer=60000", "/api/dependencies?service=NAME&endTs=END000&lookback=60000",
			promQL(`sum(increase(traces_span_metrics_calls_total{service_name="NAME"}[1m]))`), promQL(`traces_spanmetrics_latency{service=~"NAME|none"}`),
			promQL(`sum(rate(traces_service_graph_request_failed_total{server="NAME"}[1m]))`),
		} {
			check(path, "backlog", during, true)
			check(path, "backlog", before, false)
			check(path, "cart", during, false)
		}
		for _, path := range []string{fmt.Sprintf(own, "edges?service=NAME"), promQL(`sum(rate(traces_service_graph_request_total{client="NAME"}[1m]))`)} {
			check(path, "front", during, true)
			check(path, "shop", during, false)
		}
		for service, want := range map[string]bool{"front": true, "shop": false} {
			var found struct{ Data []struct{ TraceID string } }
			s.get(fmt.Sprint("/api/traces?limit=1&service=", service, "&start=", during.UnixMicro()), http.StatusOK, &found)
			check("/api/traces/"+found.Data[0].TraceID, "", during, want)
		}
		for range 20 { // until it is compacted
			s.deliver("r1")
		}
		for _, path := range []string{"/tracefold/v1/operations", "/api/v1/query?query=sum(increase(traces_span_metrics_calls_total[1h]))"} {
			check(path, "", during, true)
		}
	})
}

func TestABadClockIsNotHiddenByAHundredOthers(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(1, "a-good GET server 2ms")
		for i := range 120 {
			s.send(1, fmt.Sprintf("bad-%03d GET server 2ms", i))
		}
		s.misdate(120)
		s.deliver("r1")
		for service, want := range map[string]bool{"bad-000": true, "bad-119": true, "a-good": false} {
			if s.namesABadClock("/tracefold/v1/operations?service="+service) != want {
				t.Errorf("%s has a bad clock: %t", service, !want)
			}
		}
	})
}
