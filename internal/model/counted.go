package model

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/call"
	"tracefold/internal/model/flat"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// An overloaded region only counts some of its traces. Their spans keep their rows, statuses, durations and windows, and
// whether they are roots or nested. They have no trees, values or keys, and are in no call. See journal/counted-tier.md.

// Count is Add for traces that are only counted.
func (f *Fitter) Count(b *span.Batch) {
	f.batch, f.layers.onlyRequests = b, true
	f.layers.mark(b)
	f.layers.onlyRequests = false
	f.numberRows()
	c := &f.counted
	c.keys = c.keys[:0]
	for _, t := range b.Traces {
		f.skeletons = b.Spans[t.From:t.To]
		parents := b.Parents[t.From:t.To]
		if !t.HasParents {
			f.linker.Link(f.skeletons, nil)
			if t.ID == (span.TraceID{}) && f.linker.Shadowed != nil { // its spans are of several traces
				f.linker.Detach(f.skeletons, slices.Clone(f.linker.Order))
			}
			parents = f.linker.Parent
		}
		f.countTrace(f.skeletons, parents, !t.HasParents)
	}
	c.addKeys()
	f.batch, f.skeletons = nil, nil
}

// CountTrace is Count for one trace of whole spans.
func (f *Fitter) CountTrace(id span.TraceID, spans []span.Span) { f.Count(f.batchOf(id, spans)) }

// countedSpan is what Count knows of a span of the trace at hand.
type countedSpan struct {
	linked bool // it is counted under its parent
	needed bool // it or a child is linked, so it needs the number of its cell
	loose  bool // see flat.Cell
	cell   int32
}

// mostAbove is how many ancestors are looked at, as parents may form a cycle.
const mostAbove = 1 << 10

// countTrace counts the spans of a trace, given the place of each one's parent or -1, and whether those are the linker's.
func (f *Fitter) countTrace(spans []span.Skeleton, parents []int32, linked bool) {
	c := &f.counted
	c.spans = reuse.Zeroed(c.spans, len(spans))
	links := false
	for i := range int32(len(spans)) {
		if caller(&spans[i]) || called(&spans[i]) {
			links = f.linkIfNested(spans, parents, i) || links
		}
	}
	if links && !linked { // parents must come first, and cycles be cut
		f.linker.Link(spans, parents)
		parents = f.linker.Parent
	}
	for i := range int32(len(spans)) {
		if links {
			i = f.linker.Order[i]
		}
		s, is := &spans[i], &c.spans[i]
		row := &f.sent[s.Row]
		key := flat.Key{Window: windowOf(s.End, f.cfg.Window), Row: row.number, Status: statusOf(s)}
		request := called(s) && !call.Serving(0).Nests(f.layers.span(s))
		if request && is.linked {
			request = !call.Nested(f.layers.span(s), func(yield func(*call.Span) bool) {
				for p := parents[i]; p >= 0 && yield(f.layers.span(&spans[p])); {
					p = parents[p]
				}
			})
		}
		f.timelines.add(row, key.Window, s.End, key.Status == span.StatusError, request)
		bucket, parent := hist.Fine(s.Duration()), flat.Top(s.Parent != 0)
		if !is.needed && c.add(key, s.Parent == 0, is.loose, bucket) {
			continue
		}
		if is.linked && parents[i] >= 0 {
			parent = c.spans[parents[i]].cell
		}
		is.cell = f.flat.AddCounted(key, bucket, parent, is.loose)
		f.name(row.number, flatRange)
	}
}

// linkIfNested links a span that calls or serves to the nearest such span above it in its service, if that does the same.
// Only then can its ancestors decide whether it is a request or a call of its own.
func (f *Fitter) linkIfNested(spans []span.Skeleton, parents []int32, i int32) bool {
	is, top := f.counted.spans, i
	for range mostAbove {
		p := parents[top]
		switch {
		case p < 0:
			is[i].loose = spans[top].Parent != 0 && (called(&spans[i]) || spans[top].Flags&span.RemoteParent == 0) // a sidecar is remote
			return false
		case spans[p].Service != spans[i].Service:
			return false
		case !caller(&spans[p]) && !called(&spans[p]):
			top = p
			continue
		case caller(&spans[p]) != caller(&spans[i]):
			return false
		}
		for at := i; at != p; at = parents[at] {
			if call.Crosses(f.layers.span(&spans[parents[at]]), f.layers.span(&spans[at])) {
				return false
			}
		}
		for at := i; at != p; at = parents[at] {
			is[at].linked, is[at].needed = true, true
		}
		is[p].needed = true
		return true
	}
	return false
}

// countedSpans is a hash table with the number of spans in each bucket of each cell. A span costs one cache miss, which
// can be overlapped, where a flat.Table takes three and a search.
type countedSpans struct {
	slots   []uint64 // a key, and below it a count
	full    []uint64 // slots whose counts could go no higher
	used    int
	windows []int64 // by their numbers in keys

	keys  []uint64      // of the batch at hand
	spans []countedSpan // of the trace at hand
}

// The fields of a slot, from the lowest. The row is one more than its number, so that no slot in use is 0.
const (
	slotCountBits = 16
	slotBucketAt  = slotCountBits
	slotLooseAt   = slotBucketAt + 13
	slotRootAt    = slotLooseAt + 1
	slotStatusAt  = slotRootAt + 1
	slotWindowAt  = slotStatusAt + 2
	slotRowAt     = slotWindowAt + 6
)

// add queues a span for addKeys. It reports false if the span's window or row does not fit a slot.
func (c *countedSpans) add(key flat.Key, root, loose bool, bucket uint16) bool {
	window := slices.Index(c.windows, key.Window)
	if window < 0 && len(c.windows) < 1<<(slotRowAt-slotWindowAt) {
		window, c.windows = len(c.windows), append(c.windows, key.Window)
	}
	if window < 0 || key.Row+1 >= 1<<(64-slotRowAt) {
		return false
	}
	c.keys = append(c.keys, uint64(key.Row+1)<<slotRowAt|uint64(window)<<slotWindowAt|uint64(key.Status)<<slotStatusAt|
		uint64(bit(root))<<slotRootAt|uint64(bit(loose))<<slotLooseAt|uint64(bucket)<<slotBucketAt)
	return true
}

func (c *countedSpans) addKeys() {
	if old := c.slots; 3*(c.used+len(c.keys)) >= 2*len(old) {
		c.slots, c.used = make([]uint64, 1<<bits.Len(uint(2*(c.used+len(c.keys))))), 0
		for _, slot := range old {
			if slot != 0 {
				c.put(slot>>slotCountBits<<slotCountBits, uint64(uint16(slot)))
			}
		}
	}
	const ahead = 16
	for i, key := range c.keys {
		if i+ahead < len(c.keys) {
			prefetch.At(c.slots, c.home(c.keys[i+ahead]))
		}
		c.put(key, 1)
	}
}

// home keeps four neighbouring buckets in one place, so that a busy cell takes few cache lines.
func (c *countedSpans) home(key uint64) int {
	home, _ := bits.Mul64(key>>(slotBucketAt+2)*0x9e3779b97f4a7c15, uint64(len(c.slots)))
	return int(home&^3 | key>>slotBucketAt&3)
}

func (c *countedSpans) put(key, count uint64) {
	at := c.home(key)
	for c.slots[at] != 0 && (c.slots[at]^key)>>slotCountBits != 0 {
		at = (at + 1) & (len(c.slots) - 1)
	}
	if c.slots[at] == 0 {
		c.slots[at], c.used = key, c.used+1
	}
	if c.slots[at] += count; uint16(c.slots[at]) == 1<<slotCountBits-1 {
		c.full, c.slots[at] = append(c.full, c.slots[at]), key
	}
}

func (c *countedSpans) bytes() int64 { return 8 * int64(len(c.slots)+len(c.full)) }

// countedBySlot empties the table of counted spans. It returns the counts by the slot of their service, which shares out their merge.
func (f *Fitter) countedBySlot() (bySlot [Ranges][]uint64) {
	c := &f.counted
	all := append(slices.DeleteFunc(c.slots, func(slot uint64) bool { return uint16(slot) == 0 }), c.full...)
	slices.Sort(all)
	for len(all) > 0 {
		n, row := 1, uint32(all[0]>>slotRowAt)-1
		for n < len(all) && all[n]>>slotRowAt == all[0]>>slotRowAt {
			n++
		}
		slot := rangeOf(f.names.Service(row).Hash)
		f.name(row, slot)
		bySlot[slot], all = append(bySlot[slot], all[:n]...), all[n:]
	}
	c.slots, c.full, c.used = nil, nil, 0
	return bySlot
}

// addTo adds some of what countedBySlot returned to a table.
func (c *countedSpans) addTo(t *flat.Table, counts []uint64) {
	var h hist.Histogram
	for i, slot := range counts {
		if bucket, n := uint16(slot%(1<<slotLooseAt)>>slotBucketAt), len(h)-1; n >= 0 && h[n].Index == bucket {
			h[n].Count += uint64(uint16(slot))
		} else {
			h = append(h, hist.Bucket{Index: bucket, Count: uint64(uint16(slot))})
		}
		if i+1 == len(counts) || (counts[i+1]^slot)>>slotLooseAt != 0 {
			key := flat.Key{Window: c.windows[slot%(1<<slotRowAt)>>slotWindowAt], Row: uint32(slot>>slotRowAt) - 1, Status: span.Status(slot >> slotStatusAt & 3)}
			t.AddCountedTops(key, h, slot>>slotRootAt&1 == 1, slot>>slotLooseAt&1 == 1)
			h = h[:0]
		}
	}
}

// doubtLoose flags the counted spans that lack their ancestors, unless the model has spans of their operation with those, and none
// is nested. That is no evidence if their service gave up shapes, since the nested ones may be those that did. The flat cells' notes are last.
func (g graph) doubtLoose(logs []noteLog) {
	ofCells := logs[len(logs)-1].notes
	if !slices.ContainsFunc(ofCells, func(n note) bool { return n.loose }) {
		return
	}
	nests := map[*span.Op]bool{} // has the operations of which that is known
	for _, l := range logs {
		for i := range l.notes {
			if n := &l.notes[i]; n.nested && !call.Serving(0).Nests(g.span(n.own.Row)) || n.label&call.Inside != 0 {
				nests[g.rows[n.own.Row].Op] = true
			} else if n.inSum && !n.loose && !nests[g.rows[n.own.Row].Op] {
				nests[g.rows[n.own.Row].Op] = false
			}
		}
	}
	for i := range ofCells {
		if n := &ofCells[i]; n.loose {
			nested, known := nests[g.rows[n.own.Row].Op]
			n.guessed = n.guessed || (nested || !known || g.owners[n.own.Row].gaveUp(GaveUpShapes)) && (n.label != 0 || g.span(n.own.Row).Kind.Serves())
		}
	}
}
