package attrs

import (
	"cmp"
	"math/bits"
	"slices"
	"unsafe"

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

// Fitter gathers one shard's attributes for one window. It is not safe for concurrent use.
//
// To count a span at once would miss the CPU's cache some forty times. So a span
// becomes a short row in its service's log. Only a long log is counted here. The
// rows of the others go to the merge, which counts those of all shards together.
type Fitter struct {
	limit    int64
	bytes    int64 // of all services
	codes    codes
	services []service
	byID     map[uint64]uint32
	traces   uint32
}

// service is what a Fitter holds of one service.
type service struct {
	// A row of the log is a bundle and a cell in two words, its number of further
	// words, and the codes of the resource and of the values that are not steady.
	tail       []uint16
	spans      uint64
	traces     uint64 // in the log
	lastTrace  uint32
	thinned    uint8 // once counts were dropped for lack of memory, one span in 2^thinned is counted
	lostKeys   bool
	remainders []remainder
	heredity   []heredity
	chunks     [][]uint16 // before the tail
	logBytes   int64      // with the remainders and the heredity
	counted    []byte     // a partial of the spans before the log
}

// remainder is the opaque values of a key.
type remainder struct {
	hash uint64     // of the key
	key  *span.Pair // any that has it
	sketch
}

const (
	// batch is how many spans are looked up together.
	batch = 32
	// longCode starts a code that takes two words.
	longCode = 1 << 15
	// A log is counted at twice the size of its counts, within these bounds.
	leastLog, mostLog = 256 << 10, 2 << 20
	// chunkWords is the size that a log's chunks grow to.
	chunkWords = 4096
	// firstValues is how many values of a key a shard keeps, however rare, while memory lasts.
	firstValues = 512
	// maxAttrs is how many attributes of one span or resource are looked at.
	maxAttrs = 1024
	// shippedRows is the most spans of a service that a partial leaves uncounted.
	shippedRows = 8192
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
	return mix(n.Op + 3*n.Service + uint64(bit(n.Span.Status == span.StatusError)))
}

// Add adds the spans of one trace, in any order. It keeps nothing of nodes but
// what their spans point to.
func (f *Fitter) Add(nodes []Node) {
	f.traces++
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
	var hashes [batch]uint64
	for i := range nodes {
		hashes[i] = classHash(&nodes[i])
		sum += f.codes.layouts.home(hashes[i]).hash
		if r := nodes[i].Span.Resource; r != nil {
			sum += f.codes.byHash.home(r.Hash).hash
		}
	}
	for _, hash := range hashes[:len(nodes)] {
		if e := f.codes.layouts.home(hash); e.hash != 0 {
			for s, i := &f.services[e.value.service], 0; i < min(len(s.remainders), 4); i++ {
				sum += s.remainders[i].hash
			}
		}
	}
	f.codes.touched = sum
}

// layout returns the layout of a span's class, with a bundle that the span fits.
func (f *Fitter) layout(n *Node) *layout {
	hash := classHash(n)
	if e := f.codes.layouts.find(hash); e.hash != 0 {
		if !e.value.matches(n.Span.Attrs) {
			f.codes.refit(&e.value, n)
		}
		return &e.value
	}
	l := f.codes.layouts.insert(hash)
	var known bool
	if l.service, known = f.byID[n.Service]; !known {
		l.service = uint32(len(f.services))
		f.byID[n.Service], f.services = l.service, append(f.services, service{})
	}
	f.codes.rebundle(l, n, f.codes.firstPlaces(n.Span.Attrs))
	return l
}

func (f *Fitter) add(nodes []Node, at int) {
	n := &nodes[at]
	l, attrs := f.layout(n), n.Span.Attrs
	s := &f.services[l.service]
	if s.spans++; s.thinned > 0 && mix(s.spans)&(1<<s.thinned-1) != 0 {
		return
	}
	if len(attrs) > maxAttrs {
		attrs, s.lostKeys = attrs[:maxAttrs], true
	}
	if need := 5 + 2*len(attrs); cap(s.tail)-len(s.tail) < need {
		f.extend(s, need)
	}
	s.traces, s.lastTrace = s.traces+uint64(bit(s.lastTrace != f.traces)), f.traces
	head := l.bundle<<cellWidth | uint32(cellOf(n.Span))
	row := s.tail
	row = append(row, uint16(head), uint16(head>>16), 0)
	if r := n.Span.Resource; r != nil {
		row = f.codes.append(row, r.Hash, item{resource: r})
	}
	for i, a := range attrs {
		if l.places>>i&1 == 0 {
			if e := f.codes.byHash.home(a.Hash); e.hash == a.Hash|1 && e.value < longCode {
				row = append(row, uint16(e.value))
			} else {
				row = f.codes.append(row, a.Hash, item{pair: a.Pair})
			}
		}
		if a.Digest != 0 && a.Opaque {
			f.addDigest(s, a)
		}
	}
	row[len(s.tail)+2] = uint16(len(row) - len(s.tail) - 3)
	s.tail = row
	// Each shard asks about a few spans of a service, and ever fewer.
	if n.Parent >= 0 && (s.spans <= 16 || mix(s.spans)&(8<<min(bits.Len64(s.spans>>6), 20)-1) == 0) {
		f.ask(s, nodes, at, l.places)
	}
}

// grew notes that a log, or what is kept beside it, takes more bytes.
func (f *Fitter) grew(s *service, bytes int) {
	s.logBytes += int64(bytes)
	f.bytes += int64(bytes)
}

func (f *Fitter) addDigest(s *service, a span.Attr) {
	for i := range s.remainders {
		if s.remainders[i].hash == a.KeyHash {
			s.remainders[i].add(a.Digest)
			return
		}
	}
	if before := cap(s.remainders); len(s.remainders) < maxKeys {
		s.remainders = append(s.remainders, remainder{hash: a.KeyHash, key: a.Pair})
		s.remainders[len(s.remainders)-1].add(a.Digest)
		f.grew(s, (cap(s.remainders)-before)*int(unsafe.Sizeof(remainder{})))
	}
}

func (f *Fitter) ask(s *service, nodes []Node, at int, steady uint64) {
	// Until it is known which keys vary, a value may pass for steady that is only its trace's.
	if f.traces < 1024 {
		steady = 0
	}
	before := cap(s.heredity)
	s.askAncestors(nodes, at, steady)
	f.grew(s, (cap(s.heredity)-before)*int(unsafe.Sizeof(heredity{})))
}

// extend gives a log a new tail with room for a row, after counting it if it is long.
func (f *Fitter) extend(s *service, words int) {
	if s.logBytes >= min(max(leastLog, 2*int64(len(s.counted))), mostLog, f.limit/16) {
		f.count(s, firstValues)
	}
	if len(s.tail) > 0 {
		s.chunks = append(s.chunks, s.tail)
	}
	s.tail = slices.Grow([]uint16(nil), max(words, min(128+int(s.logBytes/4), chunkWords)))
	f.grew(s, 2*cap(s.tail))
}

// count empties a service's log into its counts. room is for sum.prune.
func (f *Fitter) count(s *service, room int) {
	if s.logBytes == 0 {
		return
	}
	w := newWorkspace()
	defer w.release()
	w.load(s, &f.codes)
	w.countMost()
	w.prune(room)
	w.bytes = w.appendPartial(w.bytes[:0])
	f.replace(s, slices.Clone(w.bytes))
}

// replace drops a service's log and counts, for other counts.
func (f *Fitter) replace(s *service, counted []byte) {
	f.bytes += int64(len(counted)-len(s.counted)) - s.logBytes
	*s = service{spans: s.spans, lastTrace: s.lastTrace, thinned: s.thinned, counted: counted}
}

// shed frees memory, at the cost of the services that use most.
func (f *Fitter) shed() {
	// Adding a log to counts rewrites them, so those logs go first that are longest beside their counts.
	for _, s := range f.largest(func(s *service) int64 { return s.logBytes << 10 / int64(len(s.counted)+4096) }) {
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
	for _, s := range f.largest(func(s *service) int64 { return int64(len(s.counted)) }) {
		if f.Bytes() > f.limit-f.limit/6 {
			s.thinned = min(s.thinned+1, 32)
			f.replace(s, nil)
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

// AppendPartial appends all that it holds of a service, and frees it.
func (f *Fitter) AppendPartial(dst []byte, id uint64) []byte {
	at, ok := f.byID[id]
	if !ok {
		return dst
	}
	s, w := &f.services[at], newWorkspace()
	defer w.release()
	if w.load(s, &f.codes); len(w.rows) > shippedRows {
		w.countMost()
	}
	w.prune(firstValues)
	dst = w.appendPartial(dst)
	f.replace(s, nil)
	return dst
}
