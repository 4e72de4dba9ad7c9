package workload

import (
	"math"
	"sort"
	"time"
)

const (
	// tick is the step in which traffic is generated. Ticks are counted from the Unix epoch.
	tick           = int64(10 * time.Millisecond)
	ticksPerSecond = int64(time.Second) / tick

	meanTraceSize = 20
	errorShare    = 0.02
	crossingShare = 0.05
	entrySkew     = 1.1 // the exponent of the entry points' Zipf law
)

// flow is a stream of traces that start in every region.
type flow struct {
	entries    []*op
	cumulative []float64 // of the entries' shares
	perTick    float64   // traces
	everyTicks int64     // if not 0, there is one trace this often instead
}

// entry maps u in [0, 1) to an entry point.
func (f *flow) entry(u float64) *op {
	return f.entries[min(sort.SearchFloat64s(f.cumulative, u), len(f.entries)-1)]
}

// weigh gives the entries Zipf shares, tilted towards large or small traces just
// enough that the expected trace has size spans.
func (f *flow) weigh(size float64) {
	ranks, sizes := make([]float64, len(f.entries)), make([]float64, len(f.entries))
	for i, e := range f.entries {
		ranks[i], sizes[i] = -entrySkew*math.Log(float64(i+1)), math.Log(e.size)
	}
	f.cumulative = make([]float64, len(f.entries))
	lo, hi, total := -4.0, 4.0, 0.0
	for range 16 {
		tilt, spans := (lo+hi)/2, 0.0
		total = 0
		for i, e := range f.entries {
			w := math.Exp(ranks[i] + tilt*sizes[i])
			total += w
			spans += w * e.size
			f.cumulative[i] = total
		}
		if spans/total < size {
			lo = tilt
		} else {
			hi = tilt
		}
	}
	for i := range f.cumulative {
		f.cumulative[i] /= total
	}
}

// calibrate brings the mean trace size, the error share and the span rate to
// their targets, whatever topology the seed drew. Failures cut traces short and
// spread to callers, so it measures trial runs.
func (g *Generator) calibrate() {
	f, size := g.flows[0], g.traceSize()
	f.weigh(size)
	g.sizeServices()
	for _, n := range []int{3000, 6000, 12_000} {
		mean, errors := g.trial(f, n)
		size *= g.traceSize() / mean
		g.failScale *= errorShare / max(errors, errorShare/10)
		f.weigh(size)
	}
	mean, _ := g.trial(f, 20_000+20*g.cfg.Services)
	f.perTick = g.cfg.SpansPerSecond / mean / float64(ticksPerSecond)
}

// traceSize is the mean number of spans that a request causes.
func (g *Generator) traceSize() float64 {
	if g.cfg.Variant == Direct {
		return directTraceSize
	}
	return meanTraceSize
}

// trial simulates n traces, spread evenly over the entries' shares, and returns
// their mean size and the share of spans that failed.
func (g *Generator) trial(f *flow, n int) (size, errors float64) {
	sim, spans := newSimulator(g), 0.0
	for i := range n {
		p := g.plan(hash(g.cfg.Seed, uint64(n), uint64(i)), f, 0, int64(i))
		p.entry = (float64(i) + 0.5) / float64(n)
		for _, s := range sim.run(p) {
			spans++
			if s.failed {
				errors++
			}
		}
	}
	return spans / float64(n), errors / spans
}

// sizeServices finds each service's share of the spans, and gives busy ones more instances.
func (g *Generator) sizeServices() {
	f, calls, below := g.flows[0], make([]float64, len(g.ops)), 0.0
	for i, e := range f.entries {
		calls[e.index], below = f.cumulative[i]-below, f.cumulative[i]
	}
	order := append([]*op(nil), g.ops...)
	sort.SliceStable(order, func(i, j int) bool { return depthOrder(order[i]) < depthOrder(order[j]) })
	for _, o := range order {
		o.service.share += calls[o.index] / g.traceSize()
		o.children(func(child *op, n float64) { calls[child.index] += n * calls[o.index] })
	}
	for _, s := range g.services {
		s.instances = min(3+3*int(math.Sqrt(s.share*600)), maxInstances)
		if g.cfg.Variant == Direct {
			s.instances = g.directInstances(s)
		}
	}
}

// depthOrder is lower for a caller than for anything that it calls.
func depthOrder(o *op) int {
	within := 2
	switch o.class {
	case classHTTP, classServer, classConsumer:
		within = 0
	case classInternal:
		within = 1
	}
	return 3*o.service.tier + within
}

// plan is what is known of a trace before it is simulated.
type plan struct {
	seed    uint64
	flow    *flow
	entry   float64 // selects the entry point
	start   int64
	regions [3]uint8 // where it starts, then where it goes
	hops    int      // how many borders it may cross
}

func (g *Generator) plan(seed uint64, f *flow, region int, at int64) plan {
	p := plan{seed: seed, flow: f, entry: unit(hash(seed, 1)), start: at*tick + int64(hash(seed, 2)%uint64(tick))}
	p.regions[0] = uint8(region)
	n := uint64(g.cfg.Regions)
	if u := unit(hash(seed, 3)); n > 1 && f == g.flows[0] && u < crossingShare {
		step := hash(seed, 4) % (n - 1)
		p.regions[1], p.hops = uint8((uint64(region)+1+step)%n), 1
		if n > 2 && u < crossingShare/2 {
			step = (step + 1 + hash(seed, 5)%(n-2)) % (n - 1)
			p.regions[2], p.hops = uint8((uint64(region)+1+step)%n), 2
		}
	}
	return p
}

// AllRegions stands for every region where one is asked for.
const AllRegions = -1

func (p *plan) reaches(region int) bool {
	for _, r := range p.regions[:1+p.hops] {
		if region == AllRegions || int(r) == region {
			return true
		}
	}
	return false
}

// plans visits this part's traces that start in a tick and may reach a region.
func (g *Generator) plans(region int, at int64, visit func(plan)) {
	for home := range g.cfg.Regions {
		for i, f := range g.flows {
			base := hash(g.salt, uint64(home), uint64(i), uint64(at))
			n := int(f.perTick + unit(base))
			if f.everyTicks > 0 && at%f.everyTicks == f.everyTicks/6 {
				n = 1
			}
			for k := range n {
				seed := hash(base, uint64(k))
				if int(seed>>1%uint64(g.cfg.Parts)) != g.cfg.Part {
					continue
				}
				if p := g.plan(seed, f, home, at); p.reaches(region) {
					visit(p)
				}
			}
		}
	}
}

// tickOf returns the first tick that begins at or after t.
func tickOf(t time.Time) int64 { return (t.UnixNano() + tick - 1) / tick }
