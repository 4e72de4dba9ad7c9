package model

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// Tick is how finely a model keeps time within a window. Like windows, ticks are counted from 1970.
// So if a window's length is no multiple of this, a tick can lie in several windows. Each of those then has its own part of the tick.
const Tick = 5 * time.Second

// Interval is the spans of one service that ended in one tick of one window.
type Interval struct {
	Window     time.Time // the start of the window
	Start, End time.Time // the bounds of the tick, cut to those of the window
	Counts
}

// Counts are some spans, and the requests among them. A request is a server or consumer span that is not nested
// (see call.Nested) as far as its own piece shows. Only the center can tell that the top of a fragment is.
type Counts struct {
	Spans, Errors            uint64
	Requests, FailedRequests uint64
}

// Add adds o to c.
func (c *Counts) Add(o Counts) {
	*c = Counts{c.Spans + o.Spans, c.Errors + o.Errors, c.Requests + o.Requests, c.FailedRequests + o.FailedRequests}
}

// HasTimelines reports whether the model keeps time within its windows. Those of the first releases do not.
func (m *Model) HasTimelines() bool { return !m.format.NoTimelines }

// Timeline returns the service's exact spans and errors for each tick in which it has any, in order of time.
// They add up to its sums, whatever the model gave up. It is empty unless the model HasTimelines.
func (s *Service) Timeline() ([]Interval, error) {
	m := s.model
	counts, err := decodeTimeline(s.timeline, m.summary.Window, m.usage)
	intervals := make([]Interval, len(counts))
	for i, c := range counts {
		from, to := c.bounds(m.summary.Window)
		intervals[i] = Interval{m.Start(c.window), time.Unix(0, from).UTC(), time.Unix(0, to).UTC(), c.Counts}
	}
	return intervals, err
}

// moment is one tick of one window. Both are numbered from 1970.
type moment struct{ window, tick int64 }

// number differs between any two moments and rises with time, because neither of its parts ever falls.
func (m moment) number() int64 { return m.window + m.tick }

// bounds returns the moment's start and end, in Unix nanoseconds. The last one ends early, where time does.
func (m moment) bounds(window time.Duration) (from, to int64) {
	windowStart, tickStart := m.window*int64(window), m.tick*int64(Tick)
	return max(windowStart, tickStart), min(addTime(windowStart, window), addTime(tickStart, Tick))
}

func addTime(ns int64, d time.Duration) int64 { return min(ns, math.MaxInt64-int64(d)) + int64(d) }

// firstTick returns the tick in which a window starts.
func firstTick(window int64, length time.Duration) int64 { return windowOf(window*int64(length), Tick) }

type momentCount struct {
	moment
	Counts
}

// timeline is one service's counts. Until it is encoded they are in any order, and several may have one moment.
type timeline []momentCount

// append appends the timeline for merge.
func (t timeline) append(dst []byte) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(t)))
	var last moment
	for _, c := range t {
		dst = binary.AppendVarint(binary.AppendVarint(dst, c.window-last.window), c.tick-last.tick)
		for _, n := range [...]uint64{c.Spans, c.Errors, c.Requests, c.FailedRequests} {
			dst = binary.AppendUvarint(dst, n)
		}
		last = c.moment
	}
	return dst
}

// merge adds what append wrote. The result is in order of time, with one count for each moment.
func (t timeline) merge(r *codec.Reader) timeline {
	var last moment
	for range r.Count() {
		last = moment{last.window + r.Varint(), last.tick + r.Varint()}
		t = append(t, momentCount{last, Counts{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint()}})
	}
	slices.SortFunc(t, func(a, b momentCount) int { return cmp.Compare(a.number(), b.number()) })
	merged := t[:0]
	for _, c := range t {
		if n := len(merged) - 1; n >= 0 && merged[n].moment == c.moment {
			merged[n].Add(c.Counts)
		} else {
			merged = append(merged, c)
		}
	}
	return merged
}

var (
	colMoments      = entropy.NewColumn("timelines", 1)
	colWindowStep   = entropy.NewColumn("timelines", 2)
	colTickGap      = entropy.NewColumn("timelines", 2)
	colMomentSpans  = entropy.NewColumn("timelines", 2)
	colRequests     = entropy.NewColumn("timelines", 1)
	colMomentErrors = entropy.NewColumn("timelines", 2)
	colFailed       = entropy.NewColumn("timelines", 1)
)

// encode returns the block that a file has for a merged timeline. It is empty for a service without spans.
func (t timeline) encode(window time.Duration) []byte {
	if len(t) == 0 {
		return nil
	}
	return entropy.Block(func(w *entropy.Writer) {
		w.Count(colMoments, len(t))
		var last momentCount
		for i, c := range t {
			w.Int(colWindowStep.In(i), c.window-last.window)
			next, context := last.next(c.window, window)
			w.Uint(colTickGap.In(context), uint64(c.tick-next))
			w.Int(colMomentSpans.In(i), int64(c.Spans-last.Spans))
			w.Int(colRequests, int64(c.Requests-last.expectedRequests(c.Spans)))
			if w.Uint(colMomentErrors.In(bits.Len64(last.Errors)), c.Errors); c.Errors > 0 {
				w.Uint(colFailed, c.FailedRequests)
			}
			last = c
		}
	})
}

// next returns the earliest tick that a later count can have in a window. context is 1 if that is c's own window.
func (c momentCount) next(window int64, length time.Duration) (tick int64, context int) {
	if c.Spans > 0 && c.window == window {
		return c.tick + 1, 1
	}
	return firstTick(window, length), 0
}

// expectedRequests returns how many of some spans would be requests, at the share that c has.
func (c Counts) expectedRequests(spans uint64) uint64 {
	return (spans*c.Requests + c.Spans/2) / max(c.Spans, 1)
}

func decodeTimeline(block []byte, window time.Duration, usage entropy.Usage) (t timeline, _ error) {
	if len(block) == 0 {
		return nil, nil
	}
	r := entropy.Borrow(block)
	defer r.Release()
	r.Measure(usage)
	var last momentCount
	for i, n := 0, r.Count(colMoments); i < n && r.Err() == nil; i++ {
		c := momentCount{moment: moment{window: last.window + r.Int(colWindowStep.In(i))}}
		next, context := last.next(c.window, window)
		c.tick = next + int64(r.Uint(colTickGap.In(context)))
		c.Spans = last.Spans + uint64(r.Int(colMomentSpans.In(i)))
		c.Requests = last.expectedRequests(c.Spans) + uint64(r.Int(colRequests))
		if c.Errors = r.Uint(colMomentErrors.In(bits.Len64(last.Errors))); c.Errors > 0 {
			c.FailedRequests = r.Uint(colFailed)
		}
		if from, to := c.bounds(window); from >= to && to < math.MaxInt64 || c.Spans == 0 ||
			max(c.Errors, c.Requests) > c.Spans || c.FailedRequests > min(c.Errors, c.Requests) {
			r.Fail("a bad timeline")
		}
		t, last = append(t, c), c
	}
	return t, r.Err()
}

// timelines counts the spans of all of a shard's services.
type timelines struct {
	// latest has the spans that are not in counts yet, by their service's place and their tick. It is small enough to stay in the cache,
	// and comes first so that it begins a cache line.
	latest [1 << latestBits]latestCount
	places reuse.Numbers // in counts, plus one
	counts []serviceCount
}

const latestBits = 14

type latestCount struct {
	key    uint64
	place  uint32 // in counts, plus one
	counts uint32 // a byte for each of Counts
}

type serviceCount struct {
	service uint64
	momentCount
}

func newTimelines() *timelines {
	t := new(timelines)
	t.places.Reset(0)
	return t
}

// add counts a span of a row's service, given its window and its end.
func (t *timelines) add(row *sentRow, window, end int64, failed, request bool) {
	service, at := row.service, moment{window, windowOf(end, Tick)}
	key := service + uint64(at.number())*0xd1342543de82ef95
	c := &t.latest[latestOf(row, at.tick)]
	if c.key != key || c.place == 0 {
		t.flush(c)
		if c.key, c.place = key, t.places.Add(key, uint32(len(t.counts))+1); int(c.place) > len(t.counts) {
			t.counts = append(reuse.Reserve(t.counts, 1), serviceCount{service, momentCount{moment: at}})
		}
	}
	if c.counts += (1 | uint32(bit(failed))<<8) * (1 | uint32(bit(request))<<16); uint8(c.counts) == math.MaxUint8 {
		t.flush(c)
	}
}

// latestOf returns the place in latest for a row's service. Its last four ticks share a cache line.
func latestOf(row *sentRow, tick int64) uint32 {
	return (4*row.place + uint32(tick)%4) % (1 << latestBits)
}

// flush moves some of latest to counts.
func (t *timelines) flush(c *latestCount) {
	if n := uint64(c.counts); n > 0 {
		t.counts[c.place-1].Add(Counts{n & 0xff, n >> 8 & 0xff, n >> 16 & 0xff, n >> 24})
		c.counts = 0
	}
}

// countMoments adds the spans of the trace at hand to their services' timelines.
func (f *Fitter) countMoments(spans []span.Skeleton) {
	f.servings = reuse.Resize(f.servings, len(spans))
	own := new(call.Span) // of which With and Nests read only the kind and the target
	for _, i := range f.linker.Order {
		node, gist := &f.nodes[i], f.layers.gist(&spans[i])
		own.Kind, own.Target = gist.kind, gist.target
		var above call.Serving
		if p := f.linker.Parent[i]; p >= 0 && f.servings[p] != 0 && !gist.apart && !f.layers.crosses(&spans[p], &spans[i]) { // as in Serving.Enter
			above = f.servings[p]
		}
		f.servings[i] = above.With(own)
		f.timelines.add(&f.sent[spans[i].Row], f.windows[i], spans[i].End, node.Status == span.StatusError, own.Kind.Serves() && !above.Nests(own))
	}
}

// bytes is about the memory in use.
func (t *timelines) bytes() int64 { return 128 * int64(len(t.counts)) }

// byService returns each service's timeline, by its hash.
func (t *timelines) byService() map[uint64]timeline {
	for i := range t.latest {
		t.flush(&t.latest[i])
	}
	all := map[uint64]timeline{}
	for _, c := range t.counts {
		all[c.service] = append(all[c.service], c.momentCount)
	}
	return all
}
