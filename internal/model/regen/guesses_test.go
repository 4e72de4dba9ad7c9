package regen_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// busyShard fits a minute of traffic that has many spans at cuts, or many values that change over.
type busyShard struct {
	*model.Fitter
	*rand.Rand
}

func newBusyShard(t *testing.T) busyShard {
	testenv.Long(t)
	return busyShard{model.NewFitter(model.Config{CrossRegion: true}), rand.New(rand.NewPCG(1, 2))}
}

// span has one value for each of eight keys, and ends at some time of a second.
func (b busyShard) span(service string, kind span.Kind, parent uint64, second int, key string, value int) span.Span {
	end := epoch.Add(time.Duration(second)*time.Second + time.Duration(b.IntN(1e9))).UnixNano()
	s := span.Span{Op: span.NewOp(service, "op", kind), ID: b.Uint64() | 1, Parent: parent, Start: end - 1e6, End: end}
	for i := range 8 {
		s.Attrs = append(s.Attrs, attrOf(key+strconv.Itoa(i), value))
	}
	return s
}

func (b busyShard) add(spans ...span.Span) {
	var id span.TraceID
	binary.BigEndian.PutUint64(id[8:], b.Uint64())
	b.AddTrace(id, spans)
}

// batches adds what a service's pods export in five seconds. Each has its own values, which never change.
func (b busyShard) batches(service string, from, pods, size int) {
	for pod := range pods {
		for i := range size {
			b.add(b.span(service, span.KindServer, 0, from+5*i/size, "host", pod))
		}
	}
}

func (b busyShard) unflagged(t *testing.T, q regen.Query) []*regen.Trace {
	t.Helper()
	got := traces(t, []regen.Source{seal(t, "r1", b.Fitter, model.Budget{})}, q)
	if len(got) == 0 {
		t.Fatal("no trace regenerates")
	}
	for _, tr := range got {
		if anyFlagged(tr) {
			t.Fatalf("a trace of %s is flagged", tr.Spans[0].Op.Service)
		}
	}
	return got
}

func TestBatchesOfPodsWithTheirOwnValuesAreNotFlagged(t *testing.T) {
	b := newBusyShard(t)
	for from := 0; from < 60; from += 5 {
		b.batches("shop", from, 4, 500)
	}
	b.unflagged(t, regen.Query{})
}

func TestManyCallsToAThirdPartyAreNotFlagged(t *testing.T) {
	b := newBusyShard(t)
	for i := range 12_000 {
		call := b.span("shop", span.KindClient, 0, i/200, "peer", b.IntN(4))
		root := span.Span{Op: span.NewOp("shop", "op", span.KindServer), ID: 2, Start: call.Start, End: call.End}
		call.Parent = root.ID
		b.add(root, call)
	}
	b.unflagged(t, regen.Query{})
}

func TestManyCallsFromAThirdPartyAreNotFlagged(t *testing.T) {
	b := newBusyShard(t)
	for i := range 12_000 {
		b.add(b.span("shop", span.KindServer, b.Uint64()|1, i/200, "client", b.IntN(4)))
	}
	b.unflagged(t, regen.Query{})
}

// changeOver adds five seconds of a service whose two pods have other values from some second on.
func (b busyShard) changeOver(from, at, perSecond int) {
	for range 2 {
		for i := range 5 * perSecond {
			second := from + i/perSecond
			b.add(b.span("cart", span.KindServer, 0, second, "mode", min(second/at, 1)))
		}
	}
}

// requireChangeAt allows for the seconds that a shard takes to notice a change.
func requireChangeAt(t *testing.T, got []*regen.Trace, at int) {
	t.Helper()
	all, far := 0, 0
	for _, tr := range got {
		if s := &tr.Spans[0].Span; s.Op.Service == "cart" && hasTenant(s, attrOf("mode0", 0).Value) {
			if all++; time.Unix(0, s.End).Sub(epoch) > time.Duration(at+10)*time.Second {
				far++
			}
		}
	}
	if all == 0 || far > 0 {
		t.Errorf("%d of the %d spans with the value are over 10 s from when it occurred", far, all)
	}
}

func TestBatchesOfPodsLeaveRoomForAnotherServicesChange(t *testing.T) {
	b := newBusyShard(t)
	for from := 0; from < 60; from += 5 {
		for service := range 3 {
			b.batches("shop"+strconv.Itoa(service), from, 2, 1000)
		}
		b.changeOver(from, 32, 100)
	}
	requireChangeAt(t, b.unflagged(t, regen.Query{}), 32)
}

func TestABusyServicesChangeRegeneratesWhenItOccurred(t *testing.T) {
	b := newBusyShard(t)
	for from := 0; from < 60; from += 5 {
		b.changeOver(from, 17, 200)
	}
	requireChangeAt(t, b.unflagged(t, regen.Query{}), 17)
}

// Only the callers and the other region's servers have the tenant, and most calls stay in their region.
func TestAFewCallsToAnotherRegionKeepTheirTenants(t *testing.T) {
	const n, oneIn = 4000, 20
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for i := range n {
		spans := c.chain(tenantOf(c.IntN(20)), link{"web", span.KindClient}, link{"back", span.KindServer})
		if i%oneIn != 0 {
			spans[1].Attrs = nil
		}
		c.add(spans, func(j int) (region, model int) { return len(spans[j].Attrs) * j, 0 })
	}
	got := slices.DeleteFunc(traces(t, c.sources(t), regen.Query{}), func(tr *regen.Trace) bool {
		return anyFlagged(tr) || len(tr.Spans[len(tr.Spans)-1].Attrs) == 0
	})
	requireWhole(t, got, n/oneIn, 2)
}

// The roots have more values than their shard has room for, but the spans under them have none of those keys.
func TestAMissingGuessIsNotMarkedIfOnlyOneEndHasItsKey(t *testing.T) {
	testenv.Long(t)
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	c.manyLoneSpans(busyLone, 0, link{"web", span.KindServer}, link{"back", span.KindServer})
	for _, spans := range c.parts[1][0] {
		spans[0].Attrs = []span.Attr{attrOf("aisle", c.IntN(5))}
	}
	if got := traces(t, c.sources(t), regen.Query{}); len(got) > busyLone*101/100 || slices.ContainsFunc(got, anyFlagged) {
		t.Errorf("%d traces regenerate as %d, or some are flagged", busyLone, len(got))
	}
}

// Without shared values, a small model's values are assigned all at once, and none of them follows a guess.
func TestAModelWithoutSharedValuesMarksTheTenantsThatDifferAcrossACut(t *testing.T) {
	const n = 300
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2)), budget: model.Budget{NoShared: true}}
	for range n {
		c.add(c.chain(tenantOf(c.IntN(20)), link{"web", span.KindClient}, link{"back", span.KindServer}), func(i int) (region, model int) { return i, 0 })
	}
	got := traces(t, c.sources(t), regen.Query{})
	for _, tr := range got {
		if tenantIn(tr.Spans[0].Attrs).Value != tenantIn(tr.Spans[len(tr.Spans)-1].Attrs).Value && !anyFlagged(tr) {
			t.Fatal("a trace has two tenants, and no mark")
		}
	}
	if len(got) != n {
		t.Errorf("%d traces regenerate as %d", n, len(got))
	}
}
