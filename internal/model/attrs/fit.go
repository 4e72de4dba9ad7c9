package attrs

import (
	"cmp"
	"math/bits"
	"slices"

	"tracefold/internal/span"
)

// Node is one span of a tree that is being fitted.
type Node struct {
	Span   *span.Span
	Parent int32 // the parent's place among the nodes, or -1
	// Service and Op name the service and the operation, after any folding.
	// They must be the same on all shards; Op.ServiceHash and Op.Hash will do.
	Service, Op uint64
}

// Fitter counts one shard's attributes for one window. It is not safe for concurrent use.
//
// To count a span at once would miss the CPU's cache some forty times. So a span
// becomes a short row in its service's log, and a log is counted when it is long.
type Fitter struct {
	limit    int64
	bytes    int64 // of all logs and counts
	codes    codes
	services []service
	byID     map[uint64]uint32
	counter  counter
	touched  uint64 // a sum of loads that are made only to fill the cache
}

// service is what a Fitter holds of one service.
type service struct {
	// A row of the log is a bundle and a cell in two words, its number of further
	// words, and the codes of the resource and of the values that are not steady.
	tail     []uint16
	chunks   [][]uint16 // before the tail
	logBytes int64
	spans    uint64
	counts   *counts
	// Once counts were dropped for lack of memory, one span in 2^thinned is counted.
	thinned uint8
}

const (
	// longCode starts a code that takes two words.
	longCode = 1 << 15
	// digestCode is followed by 32 bits each of a key's hash and an opaque value's digest.
	digestCode = 1<<16 - 1
	// A log is counted at twice the size of its counts, within these bounds.
	leastLog, mostLog = 256 << 10, 2 << 20
	// chunkWords is the size that a log's chunks grow to.
	chunkWords = 4096
)

// NewFitter returns a Fitter that stays within memoryBytes. When they run out it
// counts the longest logs, and if that is not enough, it counts only a sample of
// the largest service's spans and has it flagged.
func NewFitter(memoryBytes int64) *Fitter {
	f := &Fitter{limit: max(memoryBytes, 256<<10), byID: map[uint64]uint32{}}
	f.codes.reset()
	return f
}

// Bytes is about the memory in use.
func (f *Fitter) Bytes() int64 { return f.bytes + f.codes.bytes() }

func classHash(n *Node) uint64 {
	if n.Span.Status == span.StatusError {
		return mix(n.Op + 3*n.Service + 1)
	}
	return mix(n.Op + 3*n.Service)
}

// Add counts the spans of a tree or forest, in any order. It keeps nothing of
// nodes but what their spans point to.
func (f *Fitter) Add(nodes []Node) {
	const batch = 32
	for from := 0; from < len(nodes); from += batch {
		to := min(from+batch, len(nodes))
		f.touch(nodes[from:to])
		for i := from; i < to; i++ {
			f.add(nodes, i)
		}
		if f.Bytes() > f.limit || len(f.codes.bundles) > maxBundles-2*batch {
			f.shed()
		}
	}
}

// touch loads what add will need, in loops whose cache misses overlap.
func (f *Fitter) touch(nodes []Node) {
	var sum uint64
	for i := range nodes {
		sum += f.codes.layouts.home(classHash(&nodes[i])).hash
		if r := nodes[i].Span.Resource; r != nil {
			sum += f.codes.byHash.home(r.Hash).hash
		}
	}
	for i := range nodes {
		for _, a := range nodes[i].Span.Attrs {
			sum += a.Hash
		}
	}
	for i := range nodes {
		if e := f.codes.layouts.find(classHash(&nodes[i])); e.hash != 0 {
			if tail := f.services[e.value.service].tail; len(tail)+16 < cap(tail) {
				sum += uint64(tail[:cap(tail)][len(tail)+16])
			}
		}
	}
	f.touched = sum
}

// layout returns the layout of a span's class, with a bundle that the span fits.
func (f *Fitter) layout(n *Node, status uint8) *layout {
	hash := classHash(n)
	if e := f.codes.layouts.find(hash); e.hash != 0 {
		if l := &e.value; !l.matches(n.Span.Attrs) {
			f.codes.rebundle(l, n, status, f.codes.keptPlaces(l, n.Span.Attrs))
		}
		return &e.value
	}
	l := f.codes.layouts.insert(hash)
	var known bool
	if l.service, known = f.byID[n.Service]; !known {
		l.service = uint32(len(f.services))
		f.byID[n.Service], f.services = l.service, append(f.services, service{counts: newCounts()})
	}
	f.codes.rebundle(l, n, status, f.codes.firstPlaces(n.Span.Attrs))
	return l
}

func (f *Fitter) add(nodes []Node, at int) {
	sp := nodes[at].Span
	cell := cellOf(sp)
	l := f.layout(&nodes[at], uint8(cell&failedBit))
	s := &f.services[l.service]
	if s.spans++; s.thinned > 0 && mix(s.spans)&(1<<s.thinned-1) != 0 {
		return
	}
	attrs := sp.Attrs
	if len(attrs) > maxAttrs {
		attrs, s.counts.lostKeys = attrs[:maxAttrs], true
	}
	if need := 5 + 7*len(attrs); cap(s.tail)-len(s.tail) < need {
		f.extend(s, need)
	}
	head := l.bundle<<cellWidth | uint32(cell)
	row := s.tail
	row = append(row, uint16(head), uint16(head>>16), 0)
	if sp.Resource != nil {
		row = f.appendCode(row, sp.Resource.Hash, item{resource: sp.Resource})
	}
	// A digest of a rank that earlier spans have surely reached cannot change a sketch.
	reached := bits.Len64(s.spans >> 9)
	for i, a := range attrs {
		if l.places>>i&1 == 0 {
			row = f.appendCode(row, a.Hash, item{pair: a.Pair})
		}
		if a.Opaque && rank(a.Digest) > reached {
			row = append(row, digestCode, uint16(a.KeyHash), uint16(a.KeyHash>>16), uint16(a.Digest), uint16(a.Digest>>16))
		}
	}
	row[len(s.tail)+2] = uint16(len(row) - len(s.tail) - 3)
	s.tail = row
	if s.spans <= 16 || mix(s.spans)&(4<<min(bits.Len64(s.spans>>7), 20)-1) == 0 {
		f.bytes += s.counts.askAncestors(nodes, at)
	}
}

func (f *Fitter) appendCode(row []uint16, hash uint64, it item) []uint16 {
	e := f.codes.byHash.find(hash)
	code := e.value
	if e.hash == 0 {
		code = f.codes.add(hash, it)
	}
	if code < longCode {
		return append(row, uint16(code))
	}
	return append(row, longCode|uint16(code>>16), uint16(code))
}

// extend gives a log a new tail with room for a row, after counting it if it is long.
func (f *Fitter) extend(s *service, words int) {
	if s.logBytes >= min(max(leastLog, 2*s.counts.size), mostLog, f.limit/16) {
		f.count(s, firstValues)
	}
	if len(s.tail) > 0 {
		s.chunks = append(s.chunks, s.tail)
	}
	s.tail = slices.Grow([]uint16(nil), max(words, min(64+int(s.logBytes/4), chunkWords)))
	s.logBytes += int64(2 * cap(s.tail))
	f.bytes += int64(2 * cap(s.tail))
}

// count empties a service's log into its counts. room is for counter.count.
func (f *Fitter) count(s *service, room int) {
	if s.logBytes == 0 {
		return
	}
	f.counter.count(s.counts, append(s.chunks, s.tail), &f.codes, room)
	f.bytes += s.counts.measure() - s.logBytes
	s.tail, s.chunks, s.logBytes = nil, nil, 0
}

// shed frees memory, at the cost of the services that use most.
func (f *Fitter) shed() {
	// Adding a log to counts rewrites them, so those logs go first that are longest beside their counts.
	for _, s := range f.largest(func(s *service) int64 { return s.logBytes << 10 / (s.counts.size + 4096) }) {
		if f.Bytes() > f.limit-f.limit/8 {
			f.count(s, gatedValues)
		}
	}
	if f.Bytes() <= f.limit-f.limit/16 && len(f.codes.bundles) < maxBundles/2 {
		return
	}
	for i := range f.services {
		f.count(&f.services[i], gatedValues)
	}
	f.codes.reset()
	for _, s := range f.largest(func(s *service) int64 { return s.counts.size }) {
		if f.Bytes() > f.limit-f.limit/6 {
			f.bytes -= s.counts.size
			s.counts, s.thinned = newCounts(), min(s.thinned+1, 32)
		}
	}
}

func (f *Fitter) largest(size func(*service) int64) []*service {
	all := make([]*service, len(f.services))
	for i := range all {
		all[i] = &f.services[i]
	}
	slices.SortStableFunc(all, func(a, b *service) int { return cmp.Compare(size(b), size(a)) })
	return all
}

// AppendPartial appends all that was counted for a service, and frees it.
func (f *Fitter) AppendPartial(dst []byte, id uint64) []byte {
	at, ok := f.byID[id]
	if !ok {
		return dst
	}
	s := &f.services[at]
	f.count(s, firstValues)
	dst = s.counts.appendPartial(append(dst, s.thinned))
	f.bytes -= s.counts.size
	*s = service{counts: newCounts()}
	return dst
}
