package test

import (
	"fmt"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// The incident is older than the 60 windows that are read one by one. Its start must not move to their edge.
func TestAPageKeepsTheStartOfALongIncident(t *testing.T) {
	const minutes = 130
	s := newStage(t)
	s.start = time.Date(2026, 3, 2, 10, 0, 0, 0, time.UTC) // the time decides which older windows are read
	s.Play("r7", s.start, 0, minutes, func(m float64) []flow {
		tenant := func(name string, rate, failing float64) flow {
			return flow{Service: "shop", Operation: "GET /", PerSecond: rate, Takes: ms, Failing: failing, Attrs: map[string]string{"tenant": name}}
		}
		return []flow{tenant("large", 8, 0.02), tenant("small", 0.4, after(m, 12, 0.3, 0.02))}
	})
	for _, now := range []int{60, 90, 96, 110, minutes} {
		s.open(fmt.Sprintf("%s/service?service=shop&from=%d&to=%d", s.url, s.unix(now-60), s.unix(now)))
		s.sees("#card-when", s.clock(12))
	}
}

func TestPagesListAnIncidentSoonAfterAServiceStarts(t *testing.T) {
	s := newStage(t)
	s.Play("r1", s.start, 0, played, func(m float64) []flow {
		return []flow{{Service: "shop", Operation: "GET /", PerSecond: after(m, 6, 40.0, 0), Takes: ms, Failing: after(m, 8.2, 0.17, 0.002)}}
	})
	s.visit("?")
	s.sees("#changes tbody", "shop", s.clock(8), "error rate")
	s.visit("service?service=shop")
	s.sees("#card-when", s.clock(8), "error rate")
}

func TestAChartOfLateSpansIsStillFillingAfterAnOutage(t *testing.T) {
	s := newStage(t)
	deliver := func(minute int) { // all spans come a window late
		var traces []querytest.Trace
		for i := range 300 {
			traces = append(traces, querytest.Call(uint64(minute<<20+i+1), "pay", time.Unix(s.unix(minute-1)+1, 0), ms, span.StatusOK))
		}
		s.Deliver("r1", spool.Window{Start: time.Unix(s.unix(minute), 0), Model: querytest.Fit(t, time.Minute, traces...)})
	}
	for minute := range played - 2 {
		deliver(minute)
	}
	s.Outage("r1", s.start, played-2, played-1)
	deliver(played - 1)
	s.visit(fmt.Sprint("service?service=back&since=", s.unix(played-1)))
	s.sees("main", "usually come late, so more are to come")
	s.lacks("main", "→ 0/s")
}
