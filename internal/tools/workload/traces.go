package workload

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"tracefold/internal/span"
)

// Trace is one trace as a shard would see it after intake: values that are too
// many or too long to keep are opaque, and bad clocks are corrected.
type Trace struct {
	ID    span.TraceID
	Spans []span.Span // parents before their children
	// Regions and Ready have an element for each span: where it ran, and the true
	// time, in Unix nanoseconds, at which its sender had it. It is sent within 5 s of that.
	Regions []int
	Ready   []int64
}

// Traces yields the traces that start in [from, to), in about that order. Given a
// region, it yields the part of each trace that ran there, wherever the trace
// started; given AllRegions, whole traces. A Trace and its slices are valid only
// until the next one, but what they point to may be kept; see Clone.
func (g *Generator) Traces(region int, from, to time.Time) iter.Seq[*Trace] {
	return func(yield func(*Trace) bool) {
		sim, c, more := newSimulator(g), collector{}, true
		for at, last := tickOf(from), tickOf(to); at < last && more; at++ {
			g.plans(region, at, func(p plan) {
				events := sim.run(p)
				c.traces = 1
				for i := range events {
					if events[i].linked {
						c.traces++
					}
				}
				for i := range events {
					if more && (i == 0 || events[i].linked) && c.collect(g, events[i:], region) {
						more = yield(&c.Trace)
					}
				}
			})
		}
	}
}

// Clone returns a copy that may be kept.
func (t *Trace) Clone() *Trace {
	c := &Trace{t.ID, slices.Clone(t.Spans), slices.Clone(t.Regions), slices.Clone(t.Ready)}
	for i := range c.Spans {
		c.Spans[i].Attrs = slices.Clone(c.Spans[i].Attrs)
	}
	return c
}

// collector turns events into a Trace.
type collector struct {
	Trace
	attrs   []span.Attr
	scratch []byte
	traces  int // that the request at hand starts
}

func (c *collector) add(p *span.Pair) { c.attrs = append(c.attrs, span.Attr{Pair: p}) }
func (c *collector) known(v value)    { c.add(v.pair) }
func (c *collector) constants(d *description) {
	for _, p := range d.consts {
		c.add(p)
	}
}

func (c *collector) unique(key *span.Pair, v []byte) {
	if key == userField.opaque && c.traces >= 3 { // intake names a value that so many traces have
		c.add(text(key.Key, string(v)))
		return
	}
	c.attrs = append(c.attrs, span.Attr{Pair: key, Digest: span.Digest(xxh3.Hash(v))})
}

// collect gathers the trace of the first event, and reports whether any of it ran in the region.
func (c *collector) collect(g *Generator, events []event, region int) bool {
	c.Spans, c.Regions, c.Ready, c.attrs = c.Spans[:0], c.Regions[:0], c.Ready[:0], c.attrs[:0]
	for i := range events {
		if e := &events[i]; e.trace == events[0].trace && (region == AllRegions || int(e.region) == region) {
			c.ID = e.trace
			c.Spans, c.Regions, c.Ready = append(c.Spans, c.span(g, e)), append(c.Regions, int(e.region)), append(c.Ready, e.ready)
		}
	}
	return len(c.Spans) > 0
}

func (c *collector) span(g *Generator, e *event) span.Span {
	o := g.ops[e.op]
	h := g.host(o.service, e.region, e.instance)
	s := span.Span{ID: e.id, Parent: e.parent, Start: e.start, End: e.end, Op: g.description(o).op, Resource: h.resource, Flags: span.LocalParent}
	if e.linked {
		s.Parent = 0
	}
	if e.remote {
		s.Flags = span.RemoteParent
	}
	if h.badClock {
		s.Start = e.ready - (e.end - e.start)
		s.End = e.ready
		s.Flags |= span.BadClock
	}
	switch o.service.quirk {
	case Names:
		s.Op = span.NewOp(s.Op.Service, o.spanName(e), s.Op.Kind)
	case Values:
		s.Resource = uniqueResource(e)
	}
	first := len(c.attrs)
	g.attributes(c, o, e, &c.scratch)
	c.add(scopeName)
	if e.failed {
		f := o.failure(e)
		s.Status = span.StatusError
		c.add(f.message)
		if f.exception != nil {
			c.add(exceptionEvent)
			c.add(f.exception)
		}
	}
	if e.sampled {
		c.add(sampledThreshold)
	}
	s.Attrs = slices.Clip(c.attrs[first:])
	s.Derive()
	return s
}

func uniqueResource(e *event) *span.Resource {
	var pairs []*span.Pair
	for _, key := range uniqueKeys[spanAttributes:] {
		pairs = append(pairs, text(key.Key, string(appendHex(nil, hash(e.id, key.KeyHash)))))
	}
	slices.SortFunc(pairs, func(a, b *span.Pair) int { return strings.Compare(a.Key, b.Key) })
	return span.NewResource(pairs)
}
