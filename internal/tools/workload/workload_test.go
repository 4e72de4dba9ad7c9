package workload

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/ptrace"

	"tracefold/internal/span"
	"tracefold/internal/testenv"
)

var t0 = time.Unix(1_800_000_000, 0)

func small(v Variant, rate float64) Config {
	return Config{Seed: 7, Variant: v, SpansPerSecond: rate, Regions: 3, Services: SmallServices}
}

func inRange(t *testing.T, what string, got, lo, hi float64) {
	t.Helper()
	if got < lo || got > hi {
		t.Errorf("%s is %v, want %v to %v", what, got, lo, hi)
	}
}

// A whole minute takes too long here, so operations and shapes are held to what one
// second must give for a minute to reach the design's; `load --stats` measures the minute.
func TestReferenceMatchesItsDescription(t *testing.T) {
	testenv.Long(t)
	t.Parallel()
	st := New(Config{Seed: 11, Regions: 12}).Measure(t0, time.Second)
	t.Log("\n", st)
	inRange(t, "spans", float64(st.Spans), 470_000, 530_000)
	inRange(t, "endpoints", float64(st.Endpoints), 40_000, 40_000)
	inRange(t, "active pairs", float64(st.ActivePairs), 40_000, math.Inf(1))
	inRange(t, "shapes", float64(st.Shapes), 6000, math.Inf(1))
	inRange(t, "mean trace size", ratio(st.Spans, st.Traces), 19, 21)
	inRange(t, "p99 trace size", float64(st.TraceSizes[1]), 100, 400)
	inRange(t, "errors", ratio(st.Errors, st.Spans), 0.017, 0.023)
	inRange(t, "crossing", ratio(st.Crossing, st.Traces), 0.045, 0.055)
	inRange(t, "span bytes", st.SpanBytes, 680, 740)
	inRange(t, "gzipped bytes", st.GzipBytes, 90, 110)
	inRange(t, "largest batch", float64(st.LargestBatch), 512, 512)
	inRange(t, "fewest stacks", float64(st.MinStacks), 300, 600)
	inRange(t, "most stacks", float64(st.MaxStacks), 300, 600)
}

func spanIDs(g *Generator, region int, from, to time.Time) map[uint64]bool {
	ids := map[uint64]bool{}
	for trace := range g.Traces(region, from, to) {
		for _, s := range trace.Spans {
			ids[s.ID] = true
		}
	}
	return ids
}

func TestRegionsPartsAndRangesAddUpToTheWhole(t *testing.T) {
	t.Parallel()
	cfg, middle, end := small(Reference, 5000), t0.Add(777*time.Millisecond), t0.Add(2*time.Second)
	whole, pieces, n := spanIDs(New(cfg), AllRegions, t0, end), map[uint64]bool{}, 0
	for cfg.Parts = 2; cfg.Part < cfg.Parts; cfg.Part++ {
		g := New(cfg)
		for region := range cfg.Regions {
			for _, ids := range []map[uint64]bool{spanIDs(g, region, t0, middle), spanIDs(g, region, middle, end)} {
				maps.Copy(pieces, ids)
				n += len(ids)
			}
		}
	}
	if len(whole) < 20_000 || n != len(whole) || !maps.Equal(whole, pieces) {
		t.Errorf("the whole has %d spans, and the pieces %d, of which %d are distinct", len(whole), n, len(pieces))
	}
}

func TestTimingIsCausal(t *testing.T) {
	t.Parallel()
	var children, outside, threeRegions int
	for trace := range New(small(Reference, 20_000)).Traces(AllRegions, t0, t0.Add(time.Second)) {
		seen := map[uint64]span.Span{}
		for i, s := range trace.Spans {
			seen[s.ID] = s
			parent, ok := seen[s.Parent]
			if ok == (i == 0) {
				t.Fatalf("span %d of trace %v: has a parent before it: %v", i, trace.ID, ok)
			}
			if ok && s.Op.Kind != span.KindConsumer {
				if children++; s.Start < parent.Start-5e5 || s.End > parent.End+5e5 {
					outside++
				}
			}
		}
		if len(slices.Compact(slices.Sorted(slices.Values(trace.Regions)))) == 3 {
			threeRegions++
		}
	}
	inRange(t, "share of awaited children outside their parent", ratio(outside, children), 0, 0.002)
	inRange(t, "traces through three regions", float64(threeRegions), 1, 100)
}

// describe gives what both forms of a span say alike.
func describe(op *span.Op, parent uint64, duration int64, failed bool, attrs []string) string {
	slices.Sort(attrs)
	return fmt.Sprint(op.Service, op.Name, op.Kind, parent, duration, failed, attrs)
}

func pairText(p *span.Pair) string {
	if p.Opaque || p.Type != span.TypeString {
		return p.Key
	}
	return p.Key + "=" + p.Value
}

func TestBatchesSayWhatTracesSay(t *testing.T) {
	t.Parallel()
	for _, variant := range []Variant{Fat, Incident, Cardinality, Messy} { // between them, every way of encoding a span
		t.Run(string(variant), func(t *testing.T) {
			g, end := New(small(variant, 3000)), t0.Add(time.Second)
			want, bare := map[uint64]string{}, map[string]bool{}
			for trace := range g.Traces(1, t0, end) {
				for _, s := range trace.Spans {
					var attrs []string
					for _, p := range s.Resource.Attrs {
						attrs = append(attrs, pairText(p))
					}
					for _, a := range s.Attrs[:spanAttributes] {
						attrs = append(attrs, pairText(a.Pair))
						bare[s.Op.Service+a.Key] = bare[s.Op.Service+a.Key] || a.Opaque
					}
					want[s.ID] = describe(s.Op, s.Parent, s.End-s.Start, s.Status == span.StatusError, attrs)
				}
			}
			got := map[uint64]string{}
			var enc Encoder
			for b := range g.Batches(1, t0, end) {
				decodeBatch(t, enc.Append(nil, b), bare, got)
			}
			for id := range want {
				if got[id] != want[id] {
					t.Fatalf("as OTLP:\n%s\nas a span:\n%s", got[id], want[id])
				}
			}
			if len(got) != len(want) || len(got) < 1000 {
				t.Errorf("%d spans in batches, %d in traces", len(got), len(want))
			}
		})
	}
}

func decodeBatch(t *testing.T, body []byte, bare map[string]bool, into map[uint64]string) {
	td, err := new(ptrace.ProtoUnmarshaler).UnmarshalTraces(body)
	if err != nil {
		t.Fatal(err)
	}
	id := func(b pcommon.SpanID) (n uint64) {
		for _, c := range b {
			n = n<<8 | uint64(c)
		}
		return n
	}
	for _, rs := range td.ResourceSpans().All() {
		service, _ := rs.Resource().Attributes().Get("service.name")
		for _, s := range rs.ScopeSpans().At(0).Spans().All() {
			var attrs []string
			for _, m := range []pcommon.Map{rs.Resource().Attributes(), s.Attributes()} {
				for k, v := range m.All() {
					if v.Type() == pcommon.ValueTypeStr && !bare[service.Str()+k] {
						k += "=" + v.Str()
					}
					attrs = append(attrs, k)
				}
			}
			if len(attrs) != 20 {
				t.Fatalf("%d attributes: %v", len(attrs), attrs)
			}
			attrs = slices.DeleteFunc(attrs, func(a string) bool { return strings.HasPrefix(a, "service.name=") })
			into[id(s.SpanID())] = describe(span.NewOp(service.Str(), s.Name(), span.Kind(s.Kind())), id(s.ParentSpanID()),
				int64(s.EndTimestamp()-s.StartTimestamp()), s.Status().Code() == ptrace.StatusCodeError, attrs)
		}
	}
}

func TestSendersFlushInTime(t *testing.T) {
	t.Parallel()
	for variant, limit := range map[Variant]int{Reference: 512, SmallBatches: 50} {
		var last time.Time
		largest := 0
		for b := range New(small(variant, 4000)).Batches(0, t0, t0.Add(12*time.Second)) {
			for i := range b.Len() {
				_, _, end, _ := b.Span(i)
				if waited := b.Due.Sub(time.Unix(0, end)); waited < -time.Millisecond || waited > 5020*time.Millisecond || b.Due.Before(last) {
					t.Fatalf("%s: a span waited %v for a batch due at %v, after one due at %v", variant, waited, b.Due, last)
				}
			}
			last, largest = b.Due, max(largest, b.Len())
		}
		inRange(t, "largest batch", float64(largest), float64(limit), float64(limit))
	}
}

func TestPlantedCausesShow(t *testing.T) {
	t.Parallel()
	g := New(small(Incident, 100_000))
	type group struct{ spans, errors, logTime float64 }
	groups := make([][2]group, len(g.Causes())) // without and with the value
	for trace := range g.Traces(0, t0, t0.Add(5*time.Second)) {
		for _, s := range trace.Spans {
			for i, c := range g.Causes() {
				if s.Op.Service != c.Service || s.Op.Kind != span.KindServer {
					continue
				}
				is := func(p *span.Pair) bool { return p.Key == c.Key && p.Value == c.Value }
				side := &groups[i][0]
				if slices.ContainsFunc(s.Resource.Attrs, is) || slices.ContainsFunc(s.Attrs, func(a span.Attr) bool { return is(a.Pair) }) {
					side = &groups[i][1]
				}
				side.spans, side.logTime = side.spans+1, side.logTime+math.Log(float64(s.Duration()))
				if s.Status == span.StatusError {
					side.errors++
				}
			}
		}
	}
	inRange(t, "causes", float64(len(groups)), 3, 3)
	for i, c := range g.Causes() {
		others, hit := groups[i][0], groups[i][1]
		inRange(t, c.Key+" spans", hit.spans, 20, others.spans)
		inRange(t, c.Key+" extra failures", hit.errors/hit.spans-others.errors/others.spans, c.FailRate-0.15, c.FailRate+0.15)
		if c.Slowdown > 1 {
			inRange(t, c.Key+" slowdown", math.Exp(hit.logTime/hit.spans-others.logTime/others.spans), 1.3, 1.5*c.Slowdown)
		}
	}
}

func TestBlowUps(t *testing.T) {
	t.Parallel()
	total, names, keys, resources := 0, map[string]bool{}, map[string]bool{}, map[uint64]bool{}
	spans, shapes, shapeTraces := map[string]int{}, map[string]bool{}, 0
	for trace := range New(small(Cardinality, 100_000)).Traces(0, t0, t0.Add(time.Second)) {
		shape := ""
		for _, s := range trace.Spans {
			total++
			switch spans[s.Op.Service]++; s.Op.Service {
			case "runaway-names":
				names[s.Op.Name] = true
			case "runaway-values":
				resources[s.Resource.Hash] = true
			case "runaway-keys":
				for _, a := range s.Attrs {
					keys[a.Key] = true
				}
			case "runaway-shapes":
				shape += s.Op.Name
			}
		}
		if shape != "" {
			shapes[shape], shapeTraces = true, shapeTraces+1
		}
	}
	inRange(t, "names a minute at the reference rate", ratio(len(names), total)*60*ReferenceRate, 0.95e6, 1.2e6)
	inRange(t, "resources for each span", ratio(len(resources), spans["runaway-values"]), 1, 1)
	inRange(t, "keys", float64(len(keys)), 4900, 5010)
	inRange(t, "shapes for each trace", ratio(len(shapes), shapeTraces), 1, 1)

	hot := map[string]int{}
	for trace := range New(small(Hot, 50_000)).Traces(0, t0, t0.Add(time.Second)) {
		hot[trace.Spans[0].Op.Service] += len(trace.Spans)
	}
	inRange(t, "hot spans", float64(hot["token-check"]), 44_000, 46_000)

	g, largest := New(small(Giant, 100)), 0
	sim := newSimulator(g)
	for at := tickOf(t0); at < tickOf(t0.Add(time.Minute)); at++ {
		g.plans(0, at, func(p plan) { largest = max(largest, len(sim.run(p))) })
	}
	inRange(t, "giant trace", float64(largest), 500_001, 500_001)
}

func TestMessyHasEveryFlaw(t *testing.T) {
	t.Parallel()
	flaws := map[string]bool{}
	for trace := range New(Config{Seed: 3, Variant: Messy, SpansPerSecond: 30_000, Services: 300}).Traces(0, t0, t0.Add(2*time.Second)) {
		ids := map[uint64]bool{0: true}
		for i, s := range trace.Spans {
			ids[s.ID] = true
			for flaw, has := range map[string]bool{"bad clock": s.Flags&span.BadClock != 0, "negative": s.End < s.Start, "zero": s.End == s.Start,
				"no parent": !ids[s.Parent], "late": trace.Ready[i]-s.End > 20e9, "long": s.Start-trace.Spans[0].Start > 100e9} {
				if has {
					flaws[flaw] = true
				}
			}
		}
	}
	if len(flaws) != 6 {
		t.Errorf("found only %v", flaws)
	}
}

func TestProfiles(t *testing.T) {
	t.Parallel()
	for variant, want := range map[Variant]int{Reference: 6 * SmallServices, ManyProfiles: 60 * SmallServices} {
		profiles := slices.Collect(New(small(variant, 100)).Profiles(0, t0.Add(time.Second), t0.Add(61*time.Second)))
		if len(profiles) != want || !slices.IsSortedFunc(profiles, func(a, b *Profile) int { return a.End.Compare(b.End) }) {
			t.Errorf("%s: %d profiles a minute, want %d in order", variant, len(profiles), want)
		}
		var a, b bytes.Buffer
		p := profiles[0].Build()
		if p.CheckValid() != nil || p.Write(&a) != nil || profiles[0].Build().Write(&b) != nil || !bytes.Equal(a.Bytes(), b.Bytes()) {
			t.Errorf("%s: a profile is not valid, or not repeatable: %v", variant, p.CheckValid())
		}
		_, samples, nanos := profiles[0].Append(nil)
		for _, s := range p.Sample {
			samples, nanos = samples-s.Value[0], nanos-s.Value[1]
		}
		if samples != 0 || nanos != 0 {
			t.Errorf("%s: the totals are off by %d samples and %d ns", variant, samples, nanos)
		}
	}
}

func TestEverySeedMeetsTheRate(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		g := New(Config{Seed: seed, SpansPerSecond: 100_000, Services: minServices + 6*int(seed)})
		size, errors := g.trial(g.flows[0], 9999)
		inRange(t, "rate", size*g.flows[0].perTick*float64(ticksPerSecond), 95_000, 105_000)
		inRange(t, "errors", errors, 0.015, 0.025)
	}
}

func BenchmarkBatches(b *testing.B) {
	g, spans := New(Config{Regions: 12}), 0
	var enc Encoder
	var body []byte
	b.ResetTimer()
	for batch := range g.Batches(0, t0, t0.Add(time.Hour)) {
		body = enc.Append(body[:0], batch)
		if spans += batch.Len(); spans >= b.N { // one operation is one span
			break
		}
	}
}
