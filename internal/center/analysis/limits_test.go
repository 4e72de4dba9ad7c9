package analysis

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// Allocation stands in for time, as it does not depend on the machine's load.
func TestTheWorkOfByValueGrowsInLineWithABacklog(t *testing.T) {
	work := func(windows int) uint64 {
		s := newSite(t)
		var traces []querytest.Trace
		for w := range windows {
			trace := querytest.Call(uint64(w+1), "get", at(-w).Add(time.Second), ms, span.StatusOK)
			for i := range trace.Spans {
				trace.Spans[i].Attrs = []span.Attr{{Pair: span.NewPair("tenant", span.TypeString, fmt.Sprint("t", w%3))}}
			}
			traces = append(traces, trace)
		}
		s.Deliver("r1", spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, traces...)})
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		if got := get[byValue](s, route("values", -windows, 1, "service", "back", "key", "tenant")); got.Total.Count != uint64(windows) {
			t.Fatalf("%d spans read as %+v", windows, got.Total)
		}
		runtime.ReadMemStats(&after)
		return after.TotalAlloc - before.TotalAlloc
	}
	if short, long := work(300), work(1200); long > 8*short {
		t.Errorf("four times the windows took %d bytes for %d", long, short)
	}
}
