package query_test

import (
	"context"
	"fmt"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/span"
)

// chain delivers a trace that goes to and fro between two regions, with so many more spans at each hop.
func chain(t *testing.T, hops, each int) *querytest.Center {
	c, id, last := querytest.New(t, ledger.Config{}), uint64(0), uint64(0)
	var spans [2][]span.Span
	for hop := range hops {
		add := func(kind span.Kind, parent uint64) uint64 {
			start := at(0).UnixNano() + 1e9 + int64(hop)*1e6
			s := span.Span{ID: id + 1, Parent: parent, Start: start, End: start + 5e5, Op: span.NewOp(fmt.Sprint("worker", hop%2), "work", kind), Resource: span.NewResource(nil)}
			s.Derive()
			spans[hop%2], id = append(spans[hop%2], s), id+1
			return id
		}
		top := add(span.KindConsumer, last)
		for range each {
			add(span.KindInternal, top)
		}
		last = add(span.KindProducer, top)
	}
	for i, region := range []string{"r1", "r2"} {
		c.Deliver(region, spool.Window{Start: at(0), Model: querytest.Fit(t, time.Minute, querytest.Trace{ID: span.TraceID{1}, Spans: spans[i]})})
		c.Deliver(region, spool.Window{Start: at(1), Model: querytest.Fit(t, time.Minute)})
	}
	return c
}

// searchAllocating returns a search's answer, and the bytes that it allocated once its models were open.
func searchAllocating(t *testing.T, e *query.Engine) (*query.Traces, uint64) {
	var before, after runtime.MemStats
	var found *query.Traces
	for _, limit := range []int{1, 20} { // so that the second is not answered from the cache
		runtime.ReadMemStats(&before)
		var err error
		if found, err = e.Search(context.Background(), query.TraceQuery{Limit: limit}); err != nil {
			t.Fatal(err)
		}
		runtime.ReadMemStats(&after)
	}
	return found, after.TotalAlloc - before.TotalAlloc
}

func TestASearchBuildsNoTraceThatItHasNoRoomFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := chain(t, 200, 100)
		time.Sleep(time.Minute) // for the joins
		found, bytes := searchAllocating(t, query.New(c.Ledger, c.Store, query.Limits{MemoryBytes: 4 << 20}))
		if len(found.Traces) > 0 || !strings.Contains(fmt.Sprint(found.Unknown), "too large") || bytes > 16<<20 {
			t.Errorf("it allocated %d MiB, found %d traces, and says %q", bytes>>20, len(found.Traces), found.Unknown)
		}
	})
}

func TestALongChainCostsInProportionToItsLength(t *testing.T) {
	cost := func(hops int) (bytes uint64) {
		synctest.Test(t, func(t *testing.T) {
			c := chain(t, hops, 0)
			time.Sleep(time.Minute) // for the joins
			var found *query.Traces
			if found, bytes = searchAllocating(t, c.Engine); len(found.Traces) != 1 || len(found.Traces[0].Spans) != 2*hops {
				t.Errorf("%d traces were found", len(found.Traces))
			}
		})
		return bytes
	}
	short, long := cost(200), cost(1000)
	if long > 10*short {
		t.Errorf("five times the hops allocated %d bytes, against %d", long, short)
	}
}
