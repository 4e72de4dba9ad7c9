package workload

import (
	"iter"
	"strconv"
	"time"
)

const (
	maxBatch   = 512
	smallBatch = 50
	flushTicks = 5 * ticksPerSecond
)

// Batch is one export request of one service. The receiver owns it.
type Batch struct {
	Due time.Time // when its sender sends it
	// Resend means that its sender will miss the answer, and send it once more.
	Resend bool
	// Sender numbers the instance that sends it, in the Direct variant, and otherwise its service.
	Sender int

	g       *Generator
	service *service
	events  []event
}

// Service names the batch's sender.
func (b *Batch) Service() string { return b.service.name }

// Len is the number of spans.
func (b *Batch) Len() int { return len(b.events) }

// Span returns the facts of the i-th span that counts and percentiles depend on.
func (b *Batch) Span(i int) (name string, start, end int64, failed bool) {
	e := &b.events[i]
	return b.g.ops[e.op].spanName(e), e.start, e.end, e.failed
}

// Row returns three of the i-th span's dimensions, each empty if it has none.
func (b *Batch) Row(i int) (environment, version, httpStatus string) {
	e, quirk := &b.events[i], b.service.quirk
	if quirk == Values {
		return "", "", ""
	}
	if class := b.g.ops[e.op].class; quirk != Keys && (class == classHTTP || class == classOutside) {
		httpStatus = strconv.Itoa(httpCodes[httpOutcome(e)])
	}
	h := b.g.host(b.service, e.region, e.instance)
	return h.environment, h.version, httpStatus
}

// LostCaller is the lag of a parent whose span is never sent.
const LostCaller = 127

// Caller returns the service of the i-th span's parent, or "" unless that is another
// service. lag is about how many seconds later the parent is ready.
func (b *Batch) Caller(i int) (service string, region, lag int) {
	e := &b.events[i]
	if e.caller == 0 {
		return "", int(e.region), 0
	}
	return b.g.services[e.caller-1].name, int(e.callerRegion), int(e.callerLag)
}

// Batches yields, in the order in which they are due, the batches that a region's
// services send for the traces that start in [from, to). A service sends when it
// has a full batch, or 5 s after it last sent. After to, it sends every second.
func (g *Generator) Batches(region int, from, to time.Time) iter.Seq[*Batch] {
	return func(yield func(*Batch) bool) {
		q := g.newBatcher(tickOf(from))
		sim, last := newSimulator(g), tickOf(to)
		for ; q.now < last || q.waiting > 0; q.now++ {
			if q.now < last {
				g.plans(region, q.now, func(p plan) { q.schedule(sim.run(p), region) })
			}
			q.advance(q.now >= last)
			for _, b := range q.due {
				if !yield(b) {
					return
				}
			}
		}
	}
}

// batcher holds spans until they end, and then until their service sends them.
type batcher struct {
	g        *Generator
	limit    int
	now      int64             // the tick
	calendar map[int64][]event // by the tick in which they become ready
	spare    [][]event
	queues   [][]event // by sender
	flushAt  []int64   // by sender
	first    []int     // by service: the number of its first sender
	direct   bool      // each instance is a sender
	waiting  int       // spans in calendar and queues
	due      []*Batch  // at the end of this tick
}

func (g *Generator) newBatcher(now int64) *batcher {
	q := &batcher{g: g, limit: maxBatch, now: now, calendar: map[int64][]event{}, direct: g.cfg.Variant == Direct}
	senders := 0
	for _, s := range g.services {
		q.first = append(q.first, senders)
		if senders++; q.direct {
			senders += s.instances // the canary is one more
		}
	}
	q.queues, q.flushAt = make([][]event, senders), make([]int64, senders)
	if g.cfg.Variant == SmallBatches {
		q.limit = smallBatch
	}
	for i := range q.flushAt {
		q.flushAt[i] = now + int64(hash(g.salt, uint64(i), uint64(g.cfg.Part))%uint64(flushTicks))
	}
	return q
}

func (q *batcher) schedule(events []event, region int) {
	for i := range events {
		if e := &events[i]; int(e.region) == region {
			at := e.ready / tick
			list := q.calendar[at]
			if n := len(q.spare) - 1; list == nil && n >= 0 && at < q.now+10 { // far ticks get few spans, and would pin large buffers
				list, q.spare = q.spare[n], q.spare[:n]
			}
			q.calendar[at] = append(list, *e)
			q.waiting++
		}
	}
}

// advance sets q.due to the batches of this tick.
func (q *batcher) advance(draining bool) {
	q.due = q.due[:0]
	ready := q.calendar[q.now]
	delete(q.calendar, q.now)
	for i := range ready {
		s := q.first[q.g.ops[ready[i].op].service.index]
		if q.direct {
			s += int(ready[i].instance)
		}
		if q.queues[s] = append(q.queues[s], ready[i]); len(q.queues[s]) == q.limit {
			q.flush(s)
		}
	}
	if ready != nil && len(q.spare) < 16 {
		q.spare = append(q.spare, ready[:0])
	}
	for s, at := range q.flushAt {
		if at <= q.now || draining && (at-q.now)%ticksPerSecond == 0 {
			q.flush(s)
		}
	}
}

func (q *batcher) flush(s int) {
	q.flushAt[s] = q.now + flushTicks
	events := q.queues[s]
	if len(events) == 0 {
		return
	}
	q.queues[s] = make([]event, 0, min(len(events)*5/4, q.limit))
	q.waiting -= len(events)
	q.due = append(q.due, &Batch{Due: time.Unix(0, (q.now+1)*tick), Sender: s, g: q.g, service: q.g.ops[events[0].op].service, events: events,
		Resend: q.g.cfg.Variant == Messy && events[0].noise(6) < 0.01})
}
