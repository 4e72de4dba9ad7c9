package center_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
)

func TestCallsAreMarkedWhenTheWindowOfTheirOtherEndIsLost(t *testing.T) {
	withSite(t, func(s *site) {
		first := s.window
		for minute := range 5 {
			s.send(5, "front get client 30ms server.address=gateway", "stock item server 20ms @r2")
			s.send(5, "depot get client 30ms server.address=gateway @r2", "auth check server 20ms")
			s.send(5, "alone job server 20ms @r3")
			if minute != 1 {
				s.deliver("r1", "r2", "r3")
				continue
			}
			lost := spool.Window{Start: s.window, Model: querytest.Fit(t, time.Minute, s.pending["r2"]...)}
			s.deliver("r1", "r3")
			s.Lose("r2", lost)
		}
		for _, c := range []struct {
			route  string
			minute int
			marked bool
		}{
			{"service=front&region=r1", 1, true}, {"service=auth&region=r1&callers=true", 1, true}, {"region=r1", 1, true},
			{"service=front&region=r1", 3, false}, {"region=r1", 3, false}, {"region=r3", 1, false},
		} {
			var got query.Coverage
			from := first.Unix() + 60*int64(c.minute)
			if s.get(fmt.Sprintf("/tracefold/v1/edges?%s&from=%d&to=%d", c.route, from, from+60), http.StatusOK, &got); len(got.Incomplete) > 0 != c.marked {
				t.Errorf("%+v: %v", c, got)
			}
		}
		body := s.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", first.Unix()+120, url.QueryEscape(`increase(traces_service_graph_request_total{region="r1"}[1m])`)), http.StatusOK, nil)
		if !strings.Contains(body, "windows of r2 are lost") {
			t.Errorf("PromQL has no warning: %s", body)
		}
	})
}

// rule returns the value of an expression of at most one series, as of so long ago.
func (s *site) rule(expr string, lag time.Duration) (value float64) {
	var answer struct {
		Data struct{ Result []struct{ Value [2]any } }
	}
	at := time.Now()
	if lag > 0 {
		at = at.Add(-lag).Truncate(time.Minute)
	}
	s.get(fmt.Sprintf("/api/v1/query?time=%d&query=%s", at.Unix(), url.QueryEscape(expr)), http.StatusOK, &answer)
	for _, r := range answer.Data.Result {
		value, _ = strconv.ParseFloat(fmt.Sprint(r.Value[1]), 64)
	}
	return value
}

const failedCalls = `sum(increase(traces_service_graph_request_failed_total{server="auth"}[1m]))`

func TestARuleSeesTheCallsThatCameDuringACut(t *testing.T) {
	for _, lag := range []time.Duration{0, 30 * time.Second} {
		withSite(t, func(s *site) {
			var held []spool.Window
			var failed, calls []float64
			for minute := range 12 {
				s.send(10, "depot get client 30ms server.address=gateway @r2", "auth check server 20ms")
				if minute == 2 {
					s.send(7, "depot get client 30ms server.address=gateway failed @r2", "auth check server 20ms failed")
				}
				held = append(held, spool.Window{Start: s.window, Model: querytest.Fit(t, time.Minute, s.pending["r2"]...)})
				heal := func() {
					for ; len(held) > 0; held = held[1:] {
						s.Deliver("r2", held[0])
					}
				}
				if s.deliver("r1"); minute < 2 || minute > 7 {
					heal()
				}
				time.Sleep(10 * time.Second)
				failed = append(failed, s.rule(failedCalls, lag))
				calls = append(calls, s.rule(`sum(increase(traces_service_graph_request_total{server="auth"}[1m]))`, lag))
				if minute == 7 { // just after a run
					heal()
				}
			}
			if !slices.Contains(failed, 7) || failed[11] != 0 || calls[1] != 10 || calls[11] != 10 {
				t.Errorf("with a lag of %s, the runs saw %v calls, and %v fail", lag, calls, failed)
			}
		})
	}
}

func TestARuleSeesCallsThatFailedOnlyInALateCallee(t *testing.T) {
	withSite(t, func(s *site) {
		s.send(6, "api post client 30ms peer.service=auth", "auth check server 20ms")
		s.send(4, "api post client 30ms peer.service=auth", "auth check server 20ms failed @late")
		late := s.pending["late"]
		var failed []float64
		for minute := range 5 {
			if minute == 3 {
				s.pending["r1"] = late
			}
			s.deliver("r1")
			failed = append(failed, s.rule(failedCalls, 0))
		}
		if !slices.Contains(failed, 4) {
			t.Errorf("the runs saw %v", failed)
		}
	})
}
