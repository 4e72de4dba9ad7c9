package workload

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"slices"
	"strings"
	"time"

	"tracefold/internal/span"
)

// Stats describes a stretch of region 0's traffic.
type Stats struct {
	Duration                         time.Duration
	Spans, Errors, Traces, Crossing  int // of the traces that start there, wherever their spans ran
	Services, Endpoints              int // in the topology
	ActiveServices, ActivePairs      int
	Shapes                           int     // distinct trees of operations and statuses, children unordered
	TraceSizes                       [4]int  // p50, p99, p99.99 and the largest
	TopPairsShare                    float64 // of the spans, in the busiest 1% of the pairs
	Batches, LargestBatch            int
	SpanBytes, GzipBytes             float64 // per span; gzip at its default level, as senders use it
	Profiles, MinStacks, MaxStacks   int
	ProfileBytes, FunctionsInProfile int // means; bytes are gzipped
}

// Measure generates d of region 0's traffic and describes it. Sizes in bytes come from a sample.
func (g *Generator) Measure(from time.Time, d time.Duration) Stats {
	st := Stats{Duration: d, Services: len(g.services)}
	for _, o := range g.ops {
		if kindOf[o.class] == span.KindServer {
			st.Endpoints++
		}
	}
	st.measureTraces(g, from, from.Add(d))
	st.measureBatches(g, from, from.Add(d))
	st.measureProfiles(g, from, from.Add(d))
	return st
}

func (st *Stats) measureTraces(g *Generator, from, to time.Time) {
	sim, shapes := newSimulator(g), map[uint64]struct{}{}
	var sizes []int
	for at := tickOf(from); at < tickOf(to); at++ {
		g.plans(0, at, func(p plan) {
			if p.regions[0] != 0 {
				return
			}
			events := sim.run(p)
			sizes = append(sizes, len(events))
			st.Spans += len(events)
			shapes[shapeOf(events)] = struct{}{}
			for i := range events {
				if events[i].failed {
					st.Errors++
				}
			}
			if sim.crossed {
				st.Crossing++
			}
		})
	}
	slices.Sort(sizes)
	st.Traces, st.Shapes = len(sizes), len(shapes)
	if len(sizes) > 0 {
		for i, q := range []float64{0.5, 0.99, 0.9999, 1} {
			st.TraceSizes[i] = sizes[int(q*float64(len(sizes)-1))]
		}
	}
}

// shapeOf hashes a tree whose spans are in depth-first order.
func shapeOf(events []event) uint64 {
	type subtree struct{ parent, hash uint64 }
	var stack []subtree
	for i := len(events) - 1; i >= 0; i-- {
		e, children := &events[i], uint64(0)
		for len(stack) > 0 && stack[len(stack)-1].parent == e.id {
			children += stack[len(stack)-1].hash
			stack = stack[:len(stack)-1]
		}
		if e.failed {
			children++
		}
		stack = append(stack, subtree{e.parent, hash(uint64(e.op), children)})
	}
	var sum uint64
	for _, s := range stack {
		sum += s.hash
	}
	return sum
}

func (st *Stats) measureBatches(g *Generator, from, to time.Time) {
	type pair struct{ service, name string }
	var (
		pairs, services           = map[pair]int{}, map[string]bool{}
		enc                       Encoder
		raw                       []byte
		zipped                    bytes.Buffer
		spans, sampled, rawLength int
	)
	zw, every := gzip.NewWriter(nil), 1+st.Spans/300_000
	for b := range g.Batches(0, from, to) {
		for i := range b.Len() {
			name, _, _, _ := b.Span(i)
			pairs[pair{b.Service(), name}]++
		}
		services[b.Service()], spans, st.LargestBatch = true, spans+b.Len(), max(st.LargestBatch, b.Len())
		if st.Batches++; st.Batches%every == 0 {
			raw = enc.Append(raw[:0], b)
			zw.Reset(&zipped)
			_, _ = zw.Write(raw) // a bytes.Buffer takes everything
			_ = zw.Close()
			sampled += b.Len()
			rawLength += len(raw)
		}
	}
	st.ActiveServices, st.ActivePairs = len(services), len(pairs)
	st.SpanBytes, st.GzipBytes = ratio(rawLength, sampled), ratio(zipped.Len(), sampled)
	counts := make([]int, 0, len(pairs))
	for _, n := range pairs {
		counts = append(counts, n)
	}
	slices.Sort(counts)
	for _, n := range counts[len(counts)*99/100:] {
		st.TopPairsShare += ratio(n, spans)
	}
}

func (st *Stats) measureProfiles(g *Generator, from, to time.Time) {
	var zipped bytes.Buffer
	built, functions := 0, 0
	for p := range g.Profiles(0, from, to) {
		st.Profiles++
		if built == 100 {
			continue
		}
		prof := p.Build()
		if built++; built == 1 {
			st.MinStacks = len(prof.Sample)
		}
		st.MinStacks = min(st.MinStacks, len(prof.Sample))
		st.MaxStacks = max(st.MaxStacks, len(prof.Sample))
		functions += len(prof.Function)
		_ = prof.Write(&zipped) // a bytes.Buffer takes everything
	}
	st.ProfileBytes, st.FunctionsInProfile = int(ratio(zipped.Len(), built)), int(ratio(functions, built))
}

func ratio(a, b int) float64 { return float64(a) / float64(max(b, 1)) }

// String lays the figures out for a terminal.
func (st Stats) String() string {
	var w strings.Builder
	line := func(name, format string, args ...any) {
		fmt.Fprintf(&w, "%-12s%s\n", name, fmt.Sprintf(format, args...))
	}
	line("spans", "%d in %v, %.0f/s, %.2f%% errors", st.Spans, st.Duration, float64(st.Spans)/st.Duration.Seconds(), 100*ratio(st.Errors, st.Spans))
	line("bytes", "%.0f a span, %.1f gzipped", st.SpanBytes, st.GzipBytes)
	line("services", "%d with %d endpoints; %d active", st.Services, st.Endpoints, st.ActiveServices)
	line("operations", "%d service/operation pairs active; the busiest 1%% have %.0f%% of the spans", st.ActivePairs, 100*st.TopPairsShare)
	line("traces", "%d, %.1f%% crossing regions, %d distinct shapes", st.Traces, 100*ratio(st.Crossing, st.Traces), st.Shapes)
	line("trace size", "mean %.1f, p50 %d, p99 %d, p99.99 %d, largest %d", ratio(st.Spans, st.Traces), st.TraceSizes[0], st.TraceSizes[1], st.TraceSizes[2], st.TraceSizes[3])
	line("batches", "%d, mean %.0f spans, largest %d", st.Batches, ratio(st.Spans, st.Batches), st.LargestBatch)
	line("profiles", "%d, of %d to %d stacks; mean %d functions and %d bytes gzipped", st.Profiles, st.MinStacks, st.MaxStacks, st.FunctionsInProfile, st.ProfileBytes)
	return w.String()
}
