package analysis

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/span"
)

func TestNoKeptAnswerNamesADroppedKeysValue(t *testing.T) {
	checkDroppedValue(t, "tenant", tenant)
}

func TestNoAnswerNamesARouteOfDroppedPaths(t *testing.T) {
	checkDroppedValue(t, "url.path", func(name string, requests, failing float64) flow {
		f := tenant(name, requests, failing)
		f.Attrs = map[string]string{"url.path": "/" + name + "/1234"}
		return f
	})
}

func checkDroppedValue(t *testing.T, key string, tenant func(name string, requests, failing float64) flow) {
	s := newSite(t)
	drop := func(keys ...string) {
		if _, err := s.Ledger.Heard(t.Context(), "r1", link.Status{DropKeys: list(keys)}); err != nil {
			t.Fatal(err)
		}
		s.await(func() bool { return len(s.Ledger.Cached().Region("r1").Dropped()) == len(keys) })
	}
	check := func(named bool) {
		t.Helper()
		for _, path := range []string{route("changes", 0, 20), route("changes", 0, 20, "service", "shop"), route("attributes", 0, 20, "service", "shop")} {
			if body := s.request(path).Body.String(); strings.Contains(body, "secret") != named {
				t.Errorf("%s should name the value (%t): %.300s", path, named, body)
			}
		}
	}
	drop()
	s.play("r1", 20, func(m float64) []flow {
		return []flow{tenant("large", 4, 0.01), tenant("secret", 0.5, when(m, 8, never, 0.8, 0.01))}
	})
	check(true)
	drop(key)
	check(false)
}

// Each request's inner server span ends a window before it, and counts as a request until the two models are joined.
func TestTheTableOfServicesFollowsAJoin(t *testing.T) {
	const requests = 50
	s, f := newSite(t), model.NewFitter(withKeys)
	for minute := 0; minute < 6; minute += 2 {
		var inner, outer []querytest.Trace
		for i := range requests {
			trace := querytest.Call(uint64(minute<<20+i+1), "", at(minute+1).Add(-time.Second), time.Second, span.StatusOK)
			trace.Spans[0].End, trace.Spans[1].Op = at(minute+1).Add(time.Second).UnixNano(), span.NewOp("front", "inner", span.KindServer)
			outer = append(outer, querytest.Trace{ID: trace.ID, Spans: trace.Spans[:1]})
			inner = append(inner, querytest.Trace{ID: trace.ID, Spans: trace.Spans[1:]})
		}
		f = s.seal(s.seal(f, minute, inner), minute+1, outer)
		shown := func() uint64 { return get[table](s, route("services", minute, minute+2)).Rows[0].Count }
		s.await(func() bool {
			shown()
			served, err := s.Sums(t.Context(), query.SumsQuery{Filter: query.Filter{From: at(minute), To: at(minute + 2), Kind: query.Served}})
			return err == nil && served.Series[0].Points[0].Count == requests
		})
		if got := shown(); got != requests {
			t.Errorf("after the join of minute %d, the table has %d requests of %d", minute, got, requests)
		}
		var charted float64
		for _, rate := range get[charts](s, route("series", minute, minute+2, "service", "front")).Timeline.Total.Rate {
			charted += float64(*rate) * model.Tick.Seconds()
		}
		if !near(charted, requests, 1e-3) {
			t.Errorf("after the join of minute %d, the chart has %v requests of %d", minute, charted, requests)
		}
	}
}

func TestAnOpenOverviewKeepsNoMoreThanTheCacheHolds(t *testing.T) {
	const services, minutes, refreshes, cacheBytes = 500, 20, 20, 4 << 20
	center := querytest.New(t, ledger.Config{})
	center.Engine = query.New(center.Ledger, center.Store, query.Limits{CacheBytes: cacheBytes})
	s := siteOf(t, center)
	deliver := func(minute, n int, of func(i int) (service string, minute int)) {
		traces := make([]querytest.Trace, n)
		for i := range traces {
			service, end := of(i)
			traces[i] = querytest.Call(uint64(minute<<20+i+1), "pay", at(end).Add(time.Second), ms, span.StatusOK)
			traces[i].Spans[0].Op = span.NewOp(service, "GET /", span.KindServer)
		}
		s.Deliver("r1", spool.Window{Start: at(minute), Model: querytest.Fit(t, time.Minute, traces...)})
	}
	heap := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	for minute := range minutes {
		deliver(minute, services, func(i int) (string, int) { return fmt.Sprint("s", i), minute })
	}
	for i := range refreshes { // a late span changes every window
		deliver(minutes+i, minutes, func(i int) (string, int) { return "straggler", i })
		s.changes(0, minutes)
	}
	center.Stop()
	with := heap()
	s.mux, center.Engine = nil, nil
	if kept := with - heap(); kept > 2*cacheBytes {
		t.Errorf("the pages and the engine keep %d bytes, with a cache of %d", kept, cacheBytes)
	}
	runtime.KeepAlive(center)
}
