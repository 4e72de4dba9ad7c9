package center_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// graph returns the values of a query's only series at the end of each window since from, and its warnings.
func (s *site) graph(expr string, from time.Time) (values []float64, warnings []string) {
	var answer struct {
		Warnings []string
		Data     struct {
			Result []struct{ Values [][2]json.Number }
		}
	}
	s.get(fmt.Sprintf("/api/v1/query_range?query=%s&start=%d&end=%d&step=60", url.QueryEscape(expr), from.Unix()+60, s.window.Unix()), http.StatusOK, &answer)
	if len(answer.Data.Result) != 1 {
		s.t.Fatalf("%s has %d series", expr, len(answer.Data.Result))
	}
	for _, point := range answer.Data.Result[0].Values {
		value, _ := strconv.ParseFloat(point[1].String(), 64)
		values = append(values, value)
	}
	return values, answer.Warnings
}

func TestAGraphDoesNotDipWhereSomeSpansAreLate(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		for window := range 8 { // each window has 100 spans, of which 15 come with the next
			s.send(85, "shop GET server 5ms")
			if window > 0 {
				s.window = s.window.Add(-time.Minute)
				s.send(15, "shop GET server 5ms")
				s.window = s.window.Add(time.Minute)
			}
			s.deliver("r1")
		}
		if values, warnings := s.graph(`sum(increase(`+spans+`[1m]))`, began); slices.Min(values) < 100 && len(warnings) == 0 {
			t.Errorf("steady traffic is drawn as %v, with no warning", values)
		}
	})
}

func TestEveryQuantileIsWithinItsBoundOrWarns(t *testing.T) {
	withSite(t, func(s *site) {
		began := s.window
		for ms := 100; ms < 110; ms++ {
			s.send(100, fmt.Sprintf("shop op%c server %dms", 'a'+ms-100, ms))
		}
		s.deliver("r1")
		for ms := 100; ms < 110; ms++ {
			// The product keeps the engine from handing the quantile to the read.
			values, warnings := s.graph(fmt.Sprintf(`histogram_quantile(0.99, 1 * sum by (le) (rate(traces_span_metrics_duration_milliseconds_bucket{span_name="op%c"}[1m])))`, 'a'+ms-100), began)
			if math.Abs(values[0]/float64(ms)-1) > 0.011 && len(warnings) == 0 {
				t.Errorf("every span took %d ms, and p99 is %.1f", ms, values[0])
			}
		}
	})
}

func TestASearchOfPartOfAWindowKeepsToIt(t *testing.T) {
	withSite(t, func(s *site) {
		var traces []querytest.Trace
		for i := range 600 { // all calls of the first 20 s fail, and no others
			status := span.StatusOK
			if i < 200 {
				status = span.StatusError
			}
			traces = append(traces, querytest.Call(uint64(i+1), "pay", s.window.Add(time.Duration(i)*100*time.Millisecond), time.Millisecond, status))
		}
		s.Deliver("r1", spool.Window{Start: s.window, Model: querytest.Fit(s.t, time.Minute, traces...)})
		f := query.Filter{Service: "back", From: s.window.Add(30 * time.Second), To: s.window.Add(time.Minute)}
		found, err := s.Search(s.t.Context(), query.TraceQuery{Filter: f, Errors: true, Limit: 200})
		if err != nil {
			s.t.Fatal(err)
		}
		if len(found.Traces) > 0 {
			t.Errorf("no call failed in the last 30 s, and a search of them finds %d", len(found.Traces))
		}
		f.From, f.To = s.window, s.window.Add(30*time.Second)
		if found := s.search(query.TraceQuery{Filter: f, Errors: true, Limit: 300}); len(found.Traces) != 200 {
			t.Errorf("200 calls failed in the first 30 s, and a search of them finds %d", len(found.Traces))
		}
	})
}
