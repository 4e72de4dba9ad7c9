package regen_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tracefold/internal/model"
	"tracefold/internal/model/regen"
	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

// afterRoot counts the traces whose last span ends after their root.
func afterRoot(t *testing.T, sources ...regen.Source) (n int) {
	for _, tr := range traces(t, sources, regen.Query{}) {
		if tr.Spans[len(tr.Spans)-1].End > tr.Spans[0].End {
			n++
		}
	}
	return n
}

// Half of the servers' clocks are 20 ms ahead. Their clients end early in their roots, which an untimed tree does not know.
func TestAFragmentThatEndedBeforeAnUntimedRootStaysBeforeIt(t *testing.T) {
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	for i := range 100 {
		end, skew := []int64{10_011, 10_039}[i%2], []int64{20, 0}[i%2]
		near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 10_000, 10_040), sp("client", span.KindClient, 2, 1, end-10, end)})
		far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("server", span.KindServer, 3, 2, end-9+skew, end-1+skew)})
	}
	if n := afterRoot(t, sealWith(t, "r1", near, model.Config{TimedSpans: 1}, model.Budget{}), seal(t, "r2", far, model.Budget{})); n > 0 {
		t.Errorf("%d servers end after their roots, and none did", n)
	}
}

// Only the fragments that start early have messages that wait long, so every consumer ends before its root.
func TestAFragmentsConsumerKeepsItsOwnWait(t *testing.T) {
	near, far := model.NewFitter(model.Config{CrossRegion: true}), model.NewFitter(model.Config{CrossRegion: true})
	for i := range 100 {
		at, wait := []int64{10_001, 10_150}[i%2], []int64{100, 5}[i%2]
		near.AddTrace(span.TraceID{1, byte(i)}, []span.Span{sp("root", span.KindServer, 1, 0, 10_000, 10_200), sp("client", span.KindClient, 2, 1, at, at+10)})
		far.AddTrace(span.TraceID{1, byte(i)}, []span.Span{
			sp("server", span.KindServer, 3, 2, at+1, at+9), sp("send", span.KindProducer, 4, 3, at+2, at+4), sp("process", span.KindConsumer, 5, 4, at+4+wait, at+14+wait),
		})
		far.AddTrace(span.TraceID{2, byte(i)}, []span.Span{sp("slow", span.KindServer, 1, 0, 10_000, 12_000), sp("part", span.KindInternal, 2, 1, 10_100, 11_000)})
	}
	few := model.Config{TimedSpans: 310}
	if n := afterRoot(t, sealWith(t, "r1", near, few, model.Budget{}), sealWith(t, "r2", far, few, model.Budget{})); n > 0 {
		t.Errorf("%d consumers end after their roots, and none did", n)
	}
}

// W23. Each server begins and ends half a millisecond inside its client, which is less than durations are rounded by.
func TestALateServerThatFillsItsClientStaysInsideIt(t *testing.T) {
	if timedSpans < 0 {
		t.Skip("no tree is timed")
	}
	const n = 1000
	c := cutter{Rand: rand.New(rand.NewPCG(1, 2))}
	for range n {
		spans := c.chain(tenantOf(0), link{"web", span.KindServer}, link{"web", span.KindClient}, link{"back", span.KindServer})
		spans[2].Start, spans[2].End = spans[1].Start+500_000, spans[1].End-500_000
		c.add(spans, func(i int) (region, model int) { return 0, i / 2 })
	}
	requireWhole(t, traces(t, c.sources(t), regen.Query{}), n, 3)
}

// Each tenant has 100 spans, which alone in their traces name it, and none is slower than the others but by chance.
func TestASmallTenantKeepsItsP99(t *testing.T) {
	testenv.KnownBug(t, "H6", `tenants' p99 is over 10% off`)
	f, r, sent, got := model.NewFitter(model.Config{}), rand.New(rand.NewPCG(1, 2)), map[string][]int64{}, map[string][]int64{}
	for i := range 10_000 {
		s := sp("op", span.KindClient, 2, 1, 1000, 1010+int64(100*math.Exp(r.NormFloat64()/2)))
		s.Attrs = []span.Attr{tenantOf(i % 100)}
		sent[s.Attrs[0].Value] = append(sent[s.Attrs[0].Value], s.Duration())
		f.AddTrace(span.TraceID{1, byte(i), byte(i >> 8)}, []span.Span{sp("root", span.KindServer, 1, 0, 900, 3000), s})
	}
	for _, tr := range traces(t, []regen.Source{seal(t, "r1", f, model.Budget{})}, regen.Query{}) {
		tenant := tenantIn(tr.Spans[1].Attrs).Value
		got[tenant] = append(got[tenant], tr.Spans[1].Duration())
	}
	p99, off := func(all []int64) float64 { slices.Sort(all); return float64(all[(99*len(all)+99)/100-1]) }, 0
	for tenant := range sent {
		if math.Abs(p99(got[tenant])/p99(sent[tenant])-1) > 0.1 {
			off++
		}
	}
	if off > 0 {
		t.Errorf("%d tenants' p99 is over 10%% off", off)
	}
}
