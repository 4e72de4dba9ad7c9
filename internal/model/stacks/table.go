package stacks

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
)

// MaxVersions is how many versions a service keeps apart in one window. The
// rest are merged as OtherVersions, and the service is flagged as coarsened.
const (
	MaxVersions   = 32
	OtherVersions = "(other)"
)

// Table holds the profiles of one model while it is fitted or merged. It is not
// safe for concurrent use.
type Table struct {
	// TotalsOnly has Add and Merge drop the stacks unread.
	TotalsOnly bool

	services     map[string]*service
	bytes, limit int64
	added        int // see Settled
	spare        []byte
	space        *workspace
	all          Weight // of all services; its bytes count each one's largest draft
}

type service struct {
	accumulators map[Key]*accumulator
	versions     map[Key]int   // how many accumulators each key without a version has
	totals       map[Key]total // by window and type
	weight       Weight
	largest      int  // of the drafts that it was given
	scattered    bool // other shards may have profiles of it too
	// finished is kept until the service changes. If it came by Merge, there are no accumulators.
	finished *finished
}

// accumulator is one series as drafts that are not merged yet. They take a
// tenth of a tree's memory, and the collector need not scan them.
type accumulator struct {
	service *service
	parts   [][]byte
	bytes   int64
	nanos   uint64
	length  sampleLength
	nodes   int // of the first part, if this table made it
}

// accumulatorOverhead is about the memory that an accumulator takes beside its parts.
const accumulatorOverhead = 256

// NewTable returns an empty table that stays near memoryBytes. Past that it
// prunes. Totals stay exact, and Encode reports any harm.
func NewTable(memoryBytes int64) *Table {
	return &Table{services: map[string]*service{}, limit: memoryBytes}
}

// Bytes is about the memory in use.
func (t *Table) Bytes() int64 { return t.bytes }

// Settled reports whether few profiles have come since the last call: no more than a fiftieth of the services got one.
func (t *Table) Settled() bool {
	added := t.added
	t.added = 0
	return added <= len(t.services)/50
}

// Services returns the services that have profiles, sorted.
func (t *Table) Services() []string { return slices.Sorted(maps.Keys(t.services)) }

// Add counts a Compacted's Body under a service and window. It does not keep body.
func (t *Table) Add(service string, window int64, body []byte) error {
	r, err := entriesOf(body)
	if err != nil {
		return err
	}
	t.added++
	return t.addEntries(service, r, window)
}

func appendEntry(dst []byte, key Key, nanos uint64, part []byte) []byte {
	return codec.AppendBytes(binary.AppendUvarint(appendKey(dst, key), nanos), part)
}

func readEntry(r *codec.Reader) (key Key, nanos uint64, draft []byte) {
	return readKey(r), r.Uvarint(), r.Bytes()
}

func (t *Table) addEntries(name string, r *codec.Reader, window int64) error {
	for r.Len() > 0 {
		key, nanos, part := readEntry(r)
		if r.Err() != nil {
			break
		}
		if t.TotalsOnly {
			s, err := totalsOf(part)
			if err != nil {
				return err
			}
			part, _ = appendDraftOf(nil, s)
		}
		key.Window += window
		s := t.service(name)
		t.reopen(s)
		s.weight.count(key, nanos)
		t.all.count(key, nanos)
		t.put(s, key, nanos, part)
	}
	if t.bytes > t.limit {
		t.shrink()
	}
	return r.Err()
}

// put adds a copy of a draft to its accumulator.
func (t *Table) put(s *service, key Key, nanos uint64, draft []byte) {
	if p := s.accumulators[key]; p != nil && key.Part == Both && !p.length.takes(totalOf(draft)) {
		t.putApart(s, key, draft)
		return
	}
	key, nanos, draft = s.admit(key, nanos, draft)
	p := t.accumulator(s, key)
	p.length.takes(totalOf(draft))
	p.parts = append(p.parts, bytes.Clone(draft))
	p.bytes += int64(len(draft))
	p.nanos += nanos
	if more := len(draft) - s.largest; more > 0 {
		s.largest, t.all.bytes = len(draft), t.all.bytes+uint64(more)
	}
	t.bytes += int64(len(draft))
	if s.finished = nil; t.isDue(p) {
		t.merge(p)
	}
}

// isDue reports whether to merge an accumulator. Waiting until it has grown by a factor
// keeps the work linear. A larger factor saves work, and takes spare memory.
// The few profiles of a service with one or two instances wait for Prepare, and are read only once.
func (t *Table) isDue(p *accumulator) bool {
	factor := int64(2)
	if t.bytes < t.limit/2 {
		factor = 5
	}
	return len(p.parts) > 12 && p.bytes > factor*int64(len(p.parts[0]))
}

// service returns a service, making it if need be.
func (t *Table) service(name string) *service {
	if t.services[name] == nil {
		t.services[name] = &service{accumulators: map[Key]*accumulator{}, versions: map[Key]int{}, totals: map[Key]total{}, scattered: name == UnknownService}
	}
	return t.services[name]
}

// accumulator returns the accumulator that counts a key, making it if need be.
func (t *Table) accumulator(s *service, key Key) *accumulator {
	unversioned := key
	unversioned.Version = ""
	if s.accumulators[key] == nil && s.versions[unversioned] >= MaxVersions {
		key.Version = OtherVersions
	}
	if s.accumulators[key] == nil {
		s.accumulators[key] = &accumulator{service: s}
		s.versions[unversioned]++
		t.bytes += accumulatorOverhead
	}
	return s.accumulators[key]
}

// sorted yields a service's accumulators in the order of their keys.
func (s *service) sorted() iter.Seq2[Key, *accumulator] {
	return func(yield func(Key, *accumulator) bool) {
		for _, key := range slices.SortedFunc(maps.Keys(s.accumulators), Key.compare) {
			if !yield(key, s.accumulators[key]) {
				return
			}
		}
	}
}

// sum returns a builder that has all the parts, with its names after text while there is room. The caller must release it.
func (p *accumulator) sum(text []byte) *builder {
	var nodes, names int
	for _, part := range p.parts {
		h := readDraftHead(codec.NewReader(part))
		nodes, names = nodes+h.nodes, names+h.names
	}
	b := newBuilder()
	b.text = text
	b.byLink.Grow(min(nodes/3, 1<<15))
	b.byName.Grow(min(names/2, 1<<13))
	for _, part := range p.parts {
		if len(b.vertices) > 2*maxNodes || len(b.names) > 2*maxNames {
			s := b.unsorted(new(Series)).fit(maxNodes, maxNames)
			b.release()
			b = newBuilder()
			b.add(s)
		}
		mustDecode(b.addDraft(part))
	}
	return b
}

func (p *accumulator) series(key Key) *Series {
	b := p.sum(nil)
	defer b.release()
	return b.series(&Series{Key: key}).fit(maxNodes, maxNames)
}

func (p *accumulator) unsorted() *Series {
	b := p.sum(nil)
	defer b.release()
	return b.unsorted(new(Series))
}

func mustDecode(err error) {
	if err != nil {
		panic(fmt.Sprintf("BUG: a profile that passed its checksum does not decode: %v", err))
	}
}

// merge makes one part of an accumulator's parts.
func (t *Table) merge(p *accumulator) { t.store(p, t.workspace().sum(p)) }

func (t *Table) replace(p *accumulator, s *Series) {
	b := newBuilder()
	b.add(s)
	t.store(p, b)
}

// store makes b's sum the accumulator's only part, and releases b.
func (t *Table) store(p *accumulator, b *builder) {
	t.spare, p.nodes = b.appendDraft(t.spare[:0])
	b.release()
	t.bytes += int64(len(t.spare)) - p.bytes
	p.parts, p.bytes = [][]byte{bytes.Clone(t.spare)}, int64(len(t.spare))
	p.service.finished = nil
}
