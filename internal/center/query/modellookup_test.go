package query_test

import (
	"encoding/binary"
	"fmt"
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"tracefold/internal/center/ledger"
	"tracefold/internal/center/query"
	"tracefold/internal/center/query/querytest"
	"tracefold/internal/link/spool"
	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// step is one span of each of some like traces. Its id is its place in a list, from 1.
type step struct {
	region, service string
	kind            span.Kind
	parent          int
	ends, comes     int // minutes
	failed          bool
}

const likeTraces = 5

// sealSteps returns a region's windows from the first minute up to another.
func sealSteps(t *testing.T, cfg model.Config, region string, minutes int, steps []step) (windows []spool.Window) {
	for minute, f := 0, model.NewFitter(cfg); minute < minutes; minute, f = minute+1, f.Next() {
		var spans []span.Span
		for i, s := range steps {
			if end := at(s.ends).Add(30 * time.Second).UnixNano(); s.region == region && s.comes == minute {
				spans = append(spans, span.Span{ID: uint64(i + 1), Parent: uint64(s.parent), Start: end - 1e6, End: end, Resource: span.NewResource(nil),
					Op: span.NewOp(s.service, "op", s.kind), Status: map[bool]span.Status{true: span.StatusError}[s.failed]})
			}
		}
		for n := 0; n < likeTraces && len(spans) > 0; n++ {
			var id span.TraceID
			binary.BigEndian.PutUint64(id[8:], uint64(n+1))
			f.AddTrace(id, spans)
		}
		file, reserve, err := new(model.Link).Finish(cfg, model.Budget{}, f.Seal())
		if err != nil {
			t.Fatal(err)
		}
		windows = append(windows, spool.Window{Start: at(minute), Model: file, SpanIndex: reserve})
	}
	return windows
}

func deliverSteps(t *testing.T, minutes int, steps []step) *querytest.Center {
	c := querytest.New(t, ledger.Config{})
	for _, region := range []string{"r0", "r1", "r2"} {
		for _, w := range sealSteps(t, model.Config{CrossRegion: true}, region, minutes, steps) {
			c.Deliver(region, w)
		}
	}
	return c
}

// exported counts each span of some exports, with its trace and its parent.
func exported(t *testing.T, c *querytest.Center, queries ...query.TraceQuery) map[string]int {
	spans := map[string]int{}
	for _, q := range queries {
		err := c.Export(t.Context(), q, func(query.Coverage) {}, func(trace *regen.Trace) error {
			for _, s := range trace.Spans {
				spans[fmt.Sprint(trace.ID, s.Op.Service, s.ID, s.Parent, s.End)]++
			}
			return nil
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	return spans
}

var farTraces = map[string][]step{
	"a request that crosses a window's end": {
		{"r0", "front", span.KindServer, 0, 21, 21, false}, {"r0", "pay", span.KindServer, 1, 20, 21, true}},
	"a root that ends long after its step": {
		{"r0", "front", span.KindServer, 0, 30, 30, false}, {"r0", "pay", span.KindServer, 1, 20, 20, true}},
	"a child that comes long after its root": {
		{"r0", "front", span.KindServer, 0, 20, 20, false}, {"r0", "pay", span.KindServer, 1, 30, 30, true}},
	"a call to another region": {
		{"r0", "front", span.KindClient, 0, 20, 20, false}, {"r2", "pay", span.KindServer, 1, 20, 20, true}},
	"a chain of queues that is longer than any reach": {
		{"r0", "front", span.KindProducer, 0, 1, 1, false},
		{"r0", "mail", span.KindConsumer, 1, 14, 14, false}, {"r0", "mail", span.KindProducer, 2, 14, 14, false},
		{"r0", "post", span.KindConsumer, 3, 28, 28, false}, {"r0", "post", span.KindProducer, 4, 28, 28, false},
		{"r1", "pay", span.KindConsumer, 5, 32, 32, true}},
}

func TestATraceIsTheSameInEverySearchLookUpAndExport(t *testing.T) {
	const minutes = 34
	for name, steps := range farTraces {
		t.Run(name, func(t *testing.T) {
			c := deliverSteps(t, minutes, steps)
			whole := exported(t, c, query.TraceQuery{})
			for _, s := range steps {
				found, err := c.Search(t.Context(), query.TraceQuery{Filter: query.Filter{Service: s.service, From: at(s.ends), To: at(s.ends + 1)}})
				if err != nil || len(found.Traces) != likeTraces {
					t.Fatalf("%s: %+v, %v", s.service, found, err)
				}
				for _, trace := range found.Traces {
					if again, err := c.Lookup(t.Context(), trace.ID); err != nil || len(trace.Spans) != len(steps) || len(again.Spans) != len(steps) {
						t.Fatalf("%s: a search has %d spans of %d, and a look-up: %+v, %v", s.service, len(trace.Spans), len(steps), again, err)
					}
				}
			}
			for _, q := range []query.TraceQuery{{}, {Errors: true}, {Filter: query.Filter{Service: "pay"}}, {Filter: query.Filter{Service: "front"}}} {
				var parts []query.TraceQuery
				for minute := range minutes {
					for _, regions := range [][]string{{"r0"}, {"r1", "r2"}} {
						q.From, q.To, q.Regions = at(minute), at(minute+1), regions
						parts = append(parts, q)
					}
				}
				if got := exported(t, c, parts...); !maps.Equal(got, whole) || len(got) != likeTraces*len(steps) {
					t.Errorf("service %q, errors %t: the parts have %d spans, and are not the whole of %d", q.Service, q.Errors, len(got), len(whole))
				}
			}
			if got := exported(t, c, query.TraceQuery{Filter: query.Filter{Service: "front"}, Errors: true}); len(got) > 0 {
				t.Errorf("%d spans are exported for a filter that none passes", len(got))
			}
		})
	}
}

func wholeTraces(t *testing.T, c *querytest.Center, q query.TraceQuery, spans int) (n int) {
	found, err := c.Search(t.Context(), q)
	if err != nil {
		t.Fatal(err)
	}
	for _, trace := range found.Traces {
		if len(trace.Spans) == spans {
			n++
		}
	}
	return n
}

func TestABacklogDoesNotCutLiveTraces(t *testing.T) {
	c := deliverSteps(t, 26, []step{
		{"r0", "front", span.KindClient, 0, 25, 25, false}, {"r1", "pay", span.KindServer, 1, 25, 25, false},
		{"r0", "backlog", span.KindServer, 0, 1, 25, false}, {"r0", "backlog", span.KindInternal, 3, 1, 25, false}})
	if n := wholeTraces(t, c, query.TraceQuery{Filter: query.Filter{Service: "pay"}}, 2); n != likeTraces {
		t.Errorf("%d of %d traces are whole", n, likeTraces)
	}
}

func TestACachedSearchSeesPiecesThatComeFarFromItsRange(t *testing.T) {
	steps := []step{{"r0", "front", span.KindProducer, 0, 1, 1, false},
		{"r0", "mail", span.KindConsumer, 1, 14, 14, false}, {"r0", "mail", span.KindProducer, 2, 14, 14, false},
		{"r0", "post", span.KindConsumer, 3, 28, 28, false}}
	c, q := querytest.New(t, ledger.Config{}), query.TraceQuery{Filter: query.Filter{From: at(1), To: at(2)}}
	for minute, w := range sealSteps(t, model.Config{CrossRegion: true}, "r0", 30, steps) {
		c.Deliver("r0", w)
		if spans := map[int]int{13: 1, 15: 3, 27: 3, 29: 4}[minute]; spans > 0 && wholeTraces(t, c, q, spans) != likeTraces {
			t.Errorf("after minute %d, the traces do not have %d spans", minute, spans)
		}
	}
}

// The traces are whole too soon, as a root client that may be Zipkin's has its key in the model.
func TestACachedSearchSeesKeysThatComeLater(t *testing.T) {
	testenv.KnownBug(t, "D45", `: 0 traces are cut before the keys come`)
	searchAroundACut(t, []step{{"r0", "front", span.KindClient, 0, 0, 0, false}, {"r1", "pay", span.KindServer, 1, 0, 0, false}})
}

func TestACachedSearchSeesKeysOfInnerClientsThatComeLater(t *testing.T) {
	searchAroundACut(t, []step{{"r0", "front", span.KindServer, 0, 0, 0, false}, {"r0", "front", span.KindClient, 1, 0, 0, false}, {"r1", "pay", span.KindServer, 2, 0, 0, false}})
}

// searchAroundACut searches for the callee in r1 before and after r0 can answer for its callers' keys.
func searchAroundACut(t *testing.T, steps []step) {
	var windows [3]spool.Window
	for region := range windows {
		windows[region] = sealSteps(t, model.Config{CrossRegion: true, Withhold: true}, fmt.Sprint("r", region), 1, steps)[0]
	}
	synctest.Test(t, func(t *testing.T) {
		a, q := newAsking(t), query.TraceQuery{Filter: query.Filter{Service: "pay", From: at(0), To: at(1)}}
		a.seal(0, windows[0])
		a.seal(2, windows[2])
		c := a.settled()
		a.wans[0].Cut()
		a.seal(1, windows[1])
		time.Sleep(time.Minute)
		if n := wholeTraces(t, c, q, 1); n != likeTraces {
			t.Fatalf("%d traces are cut before the keys come", n)
		}
		a.wans[0].Heal()
		if n := wholeTraces(t, a.settled(), q, len(steps)); n != likeTraces {
			t.Errorf("%d of %d traces are whole", n, likeTraces)
		}
	})
}
