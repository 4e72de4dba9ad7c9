package attrs

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"tracefold/internal/span"
	"tracefold/internal/workload"
)

var (
	rateFlag     = flag.Float64("rate", 20_000, "spans a second in the benchmarks' minute")
	servicesFlag = flag.Int("services", 2100, "in the benchmarks' workload")
	seedFlag     = flag.Uint64("seed", 1, "of the benchmarks' workload")
)

var minute = time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)

func generate(cfg workload.Config) (*workload.Generator, []trace) {
	g := workload.New(cfg)
	var traces []trace
	for t := range g.Traces(0, minute, minute.Add(time.Minute)) {
		traces = append(traces, t.Clone().Spans)
	}
	return g, traces
}

// BenchmarkFidelity deals to the real trees of the incident workload, and prints how well that went.
func BenchmarkFidelity(b *testing.B) {
	g, sent := generate(workload.Config{Seed: *seedFlag, SpansPerSecond: *rateFlag, Variant: workload.Incident, Services: *servicesFlag})
	for b.Loop() {
		f := fit(b, sent, fitOptions{shards: 3})
		dealt := f.deal(sent, true)
		fmt.Println("bytes", f.bytes(), "worst distance", slices.Max(slices.Collect(maps.Values(countValues(sent).distances(countValues(dealt))))))
		for _, key := range []string{"tenant.id", "client.platform", "thread.name", "k8s.pod.name"} {
			local := key == "thread.name" || key == "k8s.pod.name"
			fmt.Printf("%s is the parent's: %.3f, really %.3f\n", key, agreement(dealt, key, local), agreement(sent, key, local))
		}
		for _, keys := range [][2]string{{"tenant.id", "tenant.plan"}, {"client.platform", "user_agent.original"}, {"otel.status_description", "exception.type"}} {
			fmt.Printf("possible pairs of %v: %.3f\n", keys, possible(sent, dealt, pairOf(keys[0], keys[1])))
		}
		for _, key := range []string{"http.route", "server.address", "db.query.text"} {
			fmt.Printf("possible pairs of the operation and %s: %.3f\n", key, possible(sent, dealt, func(s *span.Span) [2]string {
				return [2]string{s.Op.Service + s.Op.Name, valueOf(s, key)}
			}))
		}
		for _, c := range g.Causes() {
			for _, q := range []float64{0.5, 0.99} {
				has := func(s *span.Span) bool { return s.Op.Service == c.Service && valueOf(s, c.Key) == c.Value }
				wantRate, want := outcome(sent, q, has)
				gotRate, got := outcome(dealt, q, has)
				fmt.Printf("%v: errors %.4f, really %.4f; quantile %v off by %.3f\n", c, gotRate, wantRate, q, got/want-1)
			}
			has := func(s *span.Span) bool { return valueOf(s, c.Key) == c.Value }
			fmt.Printf("%v: %.3f octaves slower than its operations, really %.3f\n", c, slowdown(dealt, c.Service, has), slowdown(sent, c.Service, has))
			compared := NewComparison()
			compared.Add(f.tables[c.Service], nil)
			for _, findings := range [][]Finding{compared.Failing(), compared.Slow()} {
				for _, f := range findings[:min(len(findings), 3)] {
					fmt.Printf("    %s=%s (%.0f)", f.Key, f.Value, f.Evidence)
				}
				fmt.Println()
			}
		}
	}
}

// BenchmarkMinute takes a minute of the reference workload through each step on one shard.
func BenchmarkMinute(b *testing.B) {
	g := workload.New(workload.Config{Seed: *seedFlag, SpansPerSecond: *rateFlag, Services: *servicesFlag})
	var spans float64
	// each times fn on every trace, leaving out the time to make it.
	each := func(prepare func(trace) func()) (spent time.Duration) {
		spans = 0
		for t := range g.Traces(0, minute, minute.Add(time.Minute)) {
			fn := prepare(t.Spans)
			start := time.Now()
			fn()
			spent += time.Since(start)
			spans += float64(len(t.Spans))
		}
		return spent
	}
	report := func(step string, d time.Duration) { b.ReportMetric(float64(d)/spans, step+"-ns/span") }
	for b.Loop() {
		fitter, f := NewFitter(144<<20), &fitted{tables: map[string]*Table{}, ops: map[uint64]int{}, usage: map[string]float64{}}
		ops := map[uint64]*span.Op{}
		report("fit", each(func(t trace) func() {
			for _, s := range t {
				ops[s.Op.Hash] = s.Op
			}
			n := nodes(t)
			return func() { fitter.Add(n) }
		}))
		b.ReportMetric(float64(fitter.Bytes())/1e6, "fit-MB")
		var services []*span.Op
		for _, op := range slices.SortedFunc(maps.Values(ops), compareOps) {
			if len(services) == 0 || services[len(services)-1].Service != op.Service {
				services = append(services, op)
			}
		}
		numberOps(ops, f.ops)
		start, partial := time.Now(), 0
		parts := make([][]byte, len(services))
		for i, s := range services {
			parts[i] = fitter.AppendPartial(nil, s.ServiceHash)
			partial += len(parts[i])
		}
		report("seal", time.Since(start))
		b.ReportMetric(float64(partial)/1e6, "partial-MB")
		var sizes [Rungs]int
		var words, blocks, flagged int
		var merge, decode time.Duration
		for r := range 64 {
			start = time.Now()
			var m Merger
			for i := r; i < len(services); i += 64 {
				if err := m.Add(parts[i:i+1], func(op uint64) int { return f.ops[op] }); err != nil {
					b.Fatal(err)
				}
			}
			for _, reports := range m.Reports() {
				for rung, report := range reports {
					sizes[rung] += report.Bytes
				}
				flagged += min(len(reports[0].GaveUp), 1)
			}
			f.words, f.blocks = m.Encode(make([]int, len(m.tables)))
			merge += time.Since(start)
			start = time.Now()
			w := NewWords(f.words)
			words += f.bytes()
			for i, block := range f.blocks {
				words, blocks = words-len(block), blocks+len(block)
				f.tables[services[r+64*i].Service], _ = Decode(block, w, f.usage)
			}
			decode += time.Since(start)
		}
		report("merge", merge)
		fmt.Printf("%.0f spans: %d bytes of blocks and %d of words; estimates by rung %v; %d services flagged\n", spans, blocks, words, sizes, flagged)
		for _, name := range slices.Sorted(maps.Keys(f.usage)) {
			fmt.Printf("%10.0f %s\n", f.usage[name], name)
		}
	}
}

func compareOps(a, b *span.Op) int {
	return cmp.Or(cmp.Compare(a.Service, b.Service), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Kind, b.Kind))
}

// numberOps numbers each service's operations in order.
func numberOps(ops map[uint64]*span.Op, numbers map[uint64]int) {
	next := map[string]int{}
	for _, op := range slices.SortedFunc(maps.Values(ops), compareOps) {
		numbers[op.Hash] = next[op.Service]
		next[op.Service]++
	}
}

// BenchmarkDeal deals in the model's order.
func BenchmarkDeal(b *testing.B) {
	_, sent := generate(workload.Config{Seed: *seedFlag, SpansPerSecond: *rateFlag, Services: *servicesFlag})
	f := fit(b, sent, fitOptions{})
	sortLikeModel(sent)
	var spans, spent float64
	var t trace
	for b.Loop() {
		d := NewDealer(true)
		for i := range sent {
			t = append(t[:0], sent[i]...)
			targets := f.targets(t)
			start := time.Now()
			d.Deal(targets, uint64(i))
			spans, spent = spans+float64(len(t)), spent+float64(time.Since(start))
		}
	}
	b.ReportMetric(spent/spans, "ns/span")
}
