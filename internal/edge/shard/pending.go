package shard

import (
	"encoding/binary"
	"hash/maphash"
	"slices"

	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/record"
)

const (
	// traceOverhead is roughly what a pending trace costs beside its runs.
	traceOverhead = 128
	// loadBytes of runs are about span.BatchSpans.
	loadBytes = 48 * span.BatchSpans
	runHeader = 8
)

// pendingTrace is a trace whose spans are still being gathered. It fills one cache line.
type pendingTrace struct {
	id       span.TraceID
	first    int64 // the earliest that a span can have arrived
	last     int64 // the log position of the latest span; 0 in a free slot
	firstEnd int64 // the earliest end of a span
	runs     chain // each after its source's number and its length
	hash     uint32
	loads    uint32 // pending's, when it was last loaded
	badClock bool   // a run counts at its arrival
}

// pending holds traces packed, as they came, until they are fitted. It has no pointers
// for the collector to follow, but for one in each source.
type pending struct {
	index  []uint64 // open addressing: a trace's hash, and below it its slot plus one
	seed   maphash.Seed
	traces []pendingTrace
	slots  allocator
	arena  arena

	sources     []source
	freeSources []int
	recent      int // source

	loads   uint32
	loaded  []loadedTrace
	cells   []int32 // of those
	content []byte  // of those
	hashes  []uint32
	warming []int32
	ahead   [64]chain
}

// source is what some runs have in common.
type source struct {
	origin
	number, uses int
}

type origin struct {
	dict *record.Dict
	interval
	stretch *stretch // where they can be read again
	resends *resends // of that stretch
	stamp   int64    // of their frame; see spool.Stamps
}

// loadedTrace is a pending trace, copied to one place.
type loadedTrace struct {
	slot  int32
	cells []int32
	runs  []byte
}

func newPending() *pending {
	return &pending{index: make([]uint64, 64), seed: maphash.MakeSeed(), sources: make([]source, 1), freeSources: []int{0}}
}

func (p *pending) bytes() int { return p.arena.bytes() + p.slots.used*traceOverhead }

// held returns the memory in use, plus that of the arena's free cells.
func (p *pending) held() int { return p.bytes() + p.arena.held() - p.arena.bytes() }

// shrink moves all traces to a new arena if most of the old one, and more than spare bytes, is free. After a peak the
// remaining traces are scattered over the arena, so none of it can be released. While a worker waits for a commit, that
// does not mend itself.
func (p *pending) shrink(spare int) {
	old := p.arena
	if free := old.held() - old.bytes(); free <= max(spare, old.bytes()) {
		return
	}
	p.arena = arena{}
	for i := range p.traces {
		if t := &p.traces[i]; t.runs.size > 0 {
			p.cells = old.appendCells(p.cells[:0], t.runs)
			p.content = old.read(p.content, p.cells)[:t.runs.size]
			t.runs = chain{}
			p.arena.append(&t.runs, p.content)
		}
	}
}

func (p *pending) home(hash uint32) int { return int(uint64(hash) * uint64(len(p.index)) >> 32) }
func (p *pending) after(at int) int     { return (at + 1) & (len(p.index) - 1) }

// find probes the index from a place on. It returns the first place that has an entry with this hash, or that is empty.
func (p *pending) find(hash uint32, at int) int {
	for p.index[at] != 0 && uint32(p.index[at]>>32) != hash {
		at = p.after(at)
	}
	return at
}

// slot returns the slot of a trace, which has no runs if it is new.
func (p *pending) slot(id span.TraceID, hash uint32) int32 {
	at := p.find(hash, p.home(hash))
	for ; p.index[at] != 0; at = p.find(hash, p.after(at)) {
		if slot := int32(p.index[at]) - 1; p.traces[slot].id == id {
			return slot
		}
	}
	slot := p.slots.take()
	p.traces = reuse.Extend(p.traces, p.slots.limit())
	p.index[at], p.traces[slot] = uint64(hash)<<32|uint64(slot+1), pendingTrace{id: id, hash: hash}
	if old := p.index; 3*p.slots.used > len(old) {
		p.index = make([]uint64, 2*len(old))
		for _, entry := range slices.DeleteFunc(old, func(entry uint64) bool { return entry == 0 }) {
			for at = p.home(uint32(entry >> 32)); p.index[at] != 0; {
				at = p.after(at)
			}
			p.index[at] = entry
		}
	}
	return slot
}

// warm returns the hashes of some runs' traces, and prefetches what adding to those will need.
func (p *pending) warm(runs []record.Run) (hashes []uint32) {
	p.hashes, p.warming = reuse.Resize(p.hashes, len(runs)), reuse.Resize(p.warming, len(runs))
	for i := range runs {
		p.hashes[i] = uint32(maphash.Comparable(p.seed, runs[i].Trace))
		prefetch.At(p.index, p.home(p.hashes[i]))
	}
	for i, hash := range p.hashes {
		p.warming[i] = int32(p.index[p.find(hash, p.home(hash))]) - 1
		prefetch.At(p.traces, int(p.warming[i]))
	}
	for i, slot := range p.warming {
		if slot >= 0 {
			p.arena.prefetchEnd(p.traces[slot].runs, runHeader+len(runs[i].Data))
		}
	}
	return p.hashes
}

// add copies a run into a trace.
func (p *pending) add(t *pendingTrace, from origin, data []byte) {
	if p.sources[p.recent].origin != from {
		if len(p.freeSources) == 0 {
			p.sources, p.freeSources = append(p.sources, source{number: len(p.sources)}), append(p.freeSources, len(p.sources))
		}
		n := len(p.freeSources) - 1
		p.recent, p.freeSources = p.freeSources[n], p.freeSources[:n]
		p.sources[p.recent].origin = from
	}
	p.sources[p.recent].uses++
	var header [runHeader]byte
	binary.LittleEndian.PutUint64(header[:], uint64(len(data))<<32|uint64(p.recent))
	p.arena.append(&t.runs, header[:])
	p.arena.append(&t.runs, data)
}

// nextRun splits off the first of a loadedTrace's runs.
func (p *pending) nextRun(runs []byte) (from *source, data, rest []byte) {
	header := binary.LittleEndian.Uint64(runs)
	end := runHeader + header>>32
	return &p.sources[uint32(header)], runs[runHeader:end], runs[end:]
}

// unuse drops one run's reference to its source. With the last reference, the source lets go of its dictionary.
func (p *pending) unuse(s *source) {
	if s.uses--; s.uses == 0 {
		s.origin, p.freeSources = origin{}, append(p.freeSources, s.number)
	}
}

// load copies the first few of some traces, which are valid until the next call, and returns the others. A slot may be listed twice, or be free.
func (p *pending) load(slots []int32) (loaded []loadedTrace, rest []int32) {
	p.loads = max(p.loads+1, 1) // a new trace has 0
	p.loaded, p.cells = p.loaded[:0], p.cells[:0]
	for rest = slots; len(rest) > 0 && len(p.cells) < loadBytes/cellBytes; rest = rest[1:] {
		if len(rest)%len(p.ahead) == 0 {
			p.warmTraces(rest)
		}
		if t := &p.traces[rest[0]]; t.last != 0 && t.loads != p.loads {
			from := len(p.cells)
			t.loads, p.cells = p.loads, p.arena.appendCells(p.cells, t.runs)
			p.loaded = append(p.loaded, loadedTrace{slot: rest[0], cells: p.cells[from:]})
			prefetch.At(p.index, p.home(t.hash))
		}
	}
	if cap(p.content) > 4*loadBytes {
		p.content = nil // of a giant trace
	}
	p.content = p.arena.read(p.content, p.cells)
	at := 0
	for i := range p.loaded {
		t := &p.loaded[i]
		t.runs, at = p.content[at:][:p.traces[t.slot].runs.size], at+len(t.cells)*cellBytes
	}
	return p.loaded, rest
}

// warmTraces loads what load will need to list the cells of the next len(p.ahead) traces.
func (p *pending) warmTraces(slots []int32) {
	for i, slot := range slots[:len(p.ahead)] {
		p.ahead[i] = p.traces[slot].runs
	}
	p.arena.warmLinks(p.ahead[:])
}

// remove drops a loaded trace. Its runs' sources are left to unuse.
func (p *pending) remove(l *loadedTrace) {
	t := &p.traces[l.slot]
	hole := p.home(t.hash)
	for int32(p.index[hole]) != l.slot+1 {
		hole = p.after(hole)
	}
	// The index uses linear probing, so an entry that was placed past the hole must move back into it.
	for at := p.after(hole); p.index[at] != 0; at = p.after(at) {
		if mask := len(p.index) - 1; (at-p.home(uint32(p.index[at]>>32)))&mask >= (at-hole)&mask {
			p.index[hole], hole = p.index[at], at
		}
	}
	p.index[hole], *t = 0, pendingTrace{}
	p.slots.release(l.slot)
	for _, cell := range l.cells {
		p.arena.cells.release(cell)
	}
}
