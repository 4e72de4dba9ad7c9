package group

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/tree"
	"tracefold/internal/span/hist"
)

const (
	octave = 1 << hist.FineScale
	// A block is cut at about this many spans, which bounds the work of regenerating one tree.
	blockSpans     = 1 << 18
	wideBlockSpans = 1 << 20
	// A large group puts an even sample of its ordinary trees, of at most about this many spans, in a block of its own.
	// A search for a few traces can then show ordinary ones without assigning a large block.
	sampleSpans = 1 << 11
)

// makeBlocks sorts the members into their final order, and counts them.
func (b *Builder) makeBlocks(g *Group, o Options) {
	limit := wideBlockSpans
	if o.Bands {
		limit = blockSpans
		b.findBands(o.Slow)
	}
	b.sort(b.members)
	order := newRootOrder(g, b.members)
	b.slots = reuse.Resize(b.slots, len(g.Paths))
	for p := range b.slots {
		b.slots[p] = slot{parallel: g.UsualStarts[p].Parallel}
	}
	for rest := b.members; len(rest) > 0 && b.left >= 0; {
		n := blockLength(rest, limit)
		order.number(rest[:n])
		b.sort(rest[:n])
		var ends []uint32
		if o.Bands || len(b.members) == 1 {
			ends = b.orderByEnd(rest[:n])
		}
		block := b.count(g, rest[:n])
		if block.Ends = ends; rest[0].timed {
			b.roundTimes(g, &block, rest[:n])
		}
		if block.Ends != nil && g.hasFractions(&block) {
			block.Fractions = take(&b.fractions, n)
			for i := range block.Fractions {
				block.Fractions[i] = rest[i].Fraction
			}
		}
		g.Blocks = append(g.Blocks, block)
		rest = rest[n:]
	}
}

// findBands keys each member by the octave of its duration, or by a 32nd of that
// among the region's slowest. Those, and any that are slow for their entry, are
// also keyed by their culprit, so that a block does not mix different causes. Timed ones are kept apart.
func (b *Builder) findBands(slowest uint16) {
	b.tops = b.tops[:0]
	for i := 0; i < len(b.members); i += 1 + len(b.members)/256 {
		b.tops = append(b.tops, b.members[i].top)
	}
	slices.Sort(b.tops)
	slow := b.tops[len(b.tops)/2] + octave
	stride := len(b.paths) / sampleSpans
	for i := range b.members {
		m := &b.members[i]
		bucket := m.top
		band := bucket &^ (octave - 1)
		if bucket >= slowest {
			band = bucket &^ 1
		}
		if bucket >= slow || bucket >= slowest {
			m.key = uint64(band)*uint64(len(b.drafts)) + uint64(b.pathsOf(m)[culprit(m.Nodes)])
		} else if stride >= 8 && i%stride == 0 {
			m.key = 1
		}
		m.key = 2*m.key + uint64(boolInt(m.timed))
	}
}

// culprit returns the deepest span that takes half of its tree's time, through the longest children.
func culprit(nodes []tree.Node) (i int) {
	for {
		longest, least := i, int(nodes[0].Bucket)-octave
		for c := i + 1; c < i+int(nodes[i].Size()); c += int(nodes[c].Size()) {
			if int(nodes[c].Bucket) > least {
				longest, least = c, int(nodes[c].Bucket)
			}
		}
		if longest == i {
			return i
		}
		i = longest
	}
}

// blockLength returns how many members the next block takes. Those with one key are shared out evenly.
func blockLength(members []member, limit int) int {
	alike, total := 0, 0
	for ; alike < len(members) && members[alike].key == members[0].key; alike++ {
		total += int(members[alike].size)
	}
	blocks := (total + limit - 1) / limit
	share := (total + blocks - 1) / blocks
	n, spans := 1, int(members[0].size)
	for ; n < alike && spans < share && int(members[n].size) < limit; n++ {
		spans += int(members[n].size)
	}
	return n
}

// rootOrder numbers whole shapes as the encoding does: by first use, and the frequent ones first.
type rootOrder struct {
	counts, numbers []uint32 // by shape; a number of 0 is not given yet
	next            uint32
	fresh           []uint32
}

func newRootOrder(g *Group, members []member) *rootOrder {
	o := &rootOrder{counts: make([]uint32, len(g.Shapes)), numbers: make([]uint32, len(g.Shapes))}
	for i := range members {
		o.counts[members[i].shape]++
	}
	return o
}

// number keys one block's members by their shapes' numbers.
func (o *rootOrder) number(members []member) {
	fresh := o.fresh[:0]
	for i := range members {
		if shape := members[i].shape; o.numbers[shape] == 0 {
			o.numbers[shape], fresh = 1, append(fresh, shape)
		}
	}
	slices.SortStableFunc(fresh, func(x, y uint32) int { return cmp.Compare(o.counts[y], o.counts[x]) })
	o.fresh = fresh
	for _, shape := range fresh {
		o.next++
		o.numbers[shape] = o.next
	}
	for i := range members {
		members[i].key = uint64(o.numbers[members[i].shape])
	}
}

// sort puts members in order of key, then of duration.
func (b *Builder) sort(members []member) {
	if len(members) < 2 {
		return
	}
	var all uint64
	for i := range members {
		all |= members[i].key
	}
	const topBits = 13
	placeBits := bits.Len(uint(len(members)))
	if bits.Len64(all)+topBits+placeBits > 64 {
		slices.SortFunc(members, func(x, y member) int { return cmp.Or(cmp.Compare(x.key, y.key), cmp.Compare(x.top, y.top)) })
		return
	}
	// Numbers are sorted several times as fast.
	b.keys = b.keys[:0]
	for i := range members {
		b.keys = append(b.keys, (members[i].key<<topBits|uint64(members[i].top))<<placeBits|uint64(i))
	}
	if slices.IsSorted(b.keys) {
		return
	}
	b.sortKeys(placeBits, bits.Len64(all)+topBits+placeBits)
	b.sorted = append(b.sorted[:0], members...)
	for i, key := range b.keys {
		members[i] = b.sorted[key&(1<<placeBits-1)]
	}
	clear(b.sorted)
}

// orderByEnd puts sorted members that are equal in key and duration in order of time, and returns the step in which each ended.
func (b *Builder) orderByEnd(members []member) []uint32 {
	for from, to := 0, 1; to <= len(members); to++ {
		if to < len(members) && members[to].key == members[from].key && members[to].top == members[from].top {
			continue
		}
		if alike := members[from:to]; len(alike) > 1 {
			b.keys = b.keys[:0]
			for i := range alike {
				b.keys = append(b.keys, uint64(alike[i].step)<<32|uint64(i))
			}
			slices.Sort(b.keys)
			b.sorted = append(b.sorted[:0], alike...)
			for i, key := range b.keys {
				alike[i] = b.sorted[uint32(key)]
			}
			clear(b.sorted)
		}
		from = to
	}
	ends := take(&b.ends, len(members))
	for i := range members {
		ends[i] = members[i].step
	}
	return ends
}

// sortKeys sorts keys that are in order of their bits under from, and have none from to on.
func (b *Builder) sortKeys(from, to int) {
	const digit = 9
	if len(b.keys) < 1<<digit {
		slices.Sort(b.keys)
		return
	}
	for b.spareKeys = reuse.Resize(b.spareKeys, len(b.keys)); from < to; from += digit {
		var next [1 << digit]uint32
		for _, key := range b.keys {
			next[key>>from%(1<<digit)]++
		}
		var sum uint32
		for d, n := range next {
			next[d], sum = sum, sum+n
		}
		for _, key := range b.keys {
			at := &next[key>>from%(1<<digit)]
			b.spareKeys[*at] = key
			*at++
		}
		b.keys, b.spareKeys = b.spareKeys, b.keys
	}
}

// slot gathers one path's spans in one block.
type slot struct {
	count      uint32
	at         uint32  // where its next bucket goes
	time, idle float32 // if parallel
	parallel   bool    // see UsualStart
}

func (b *Builder) count(g *Group, members []member) Block {
	block := Block{Pieces: uint32(len(members)), Roots: room(&b.runs, len(members))}
	slots, touched := b.slots, b.set.upTo(len(b.slots))
	for m := range members {
		block.Roots = appendRun(block.Roots, members[m].shape)
	}
	for i, first := 0, uint32(0); i < len(block.Roots); i++ {
		for _, p := range b.pathsOf(&members[first]) { // which all of the run have
			slots[p].count += block.Roots[i].Count
			touched.add(p)
		}
		first += block.Roots[i].Count
	}
	block.Roots, b.touched = take(&b.runs, len(block.Roots)), b.touched[:0]
	for p := range touched.drain {
		slots[p].at, b.touched = block.Spans, append(b.touched, int32(p))
		block.Spans += slots[p].count
	}
	b.spans = reuse.Resize(b.spans, int(block.Spans))
	for m := range members {
		b.prefetch(members, m)
		b.gather(members[m].Nodes, b.pathsOf(&members[m]))
	}
	block.Cells = take(&b.cells, len(b.touched))
	b.left -= cellCost * int64(len(b.touched))
	for i, p := range b.touched {
		s := &b.slots[p]
		spans := b.spans[s.at-s.count : s.at]
		bins := b.bin(room(&b.bins, min(len(spans), hist.FineBuckets)), spans, bucketShift+hist.FineScale-g.UsualStarts[p].Scale)
		block.Cells[i] = Cell{Bins: take(&b.bins, len(bins)), Path: p, Count: s.count}
		if members[0].timed {
			*s = slot{parallel: s.parallel}
			continue
		}
		if g.HasIdle(&block.Cells[i]) {
			block.Cells[i].Idle = levelOf(float64(s.idle / max(s.time, 1)))
		}
		*s = slot{parallel: s.parallel}
		if g.UsualStarts[p].Strays() {
			block.Cells[i].Octaves = take(&b.octaves, len(b.countOctaves(room(&b.octaves, octaves), spans)))
		}
		if g.UsualStarts[p].Hangs {
			block.Cells[i].Past = b.countPast(&block.Cells[i], spans, bucketShift+hist.FineScale-g.UsualStarts[p].Scale)
		}
		if g.UsualStarts[p].Queued {
			block.Cells[i].OwnWaits = b.listWaits(spans)
		}
	}
	return block
}

// gather puts each span of a piece with the others of its path.
func (b *Builder) gather(nodes []tree.Node, paths []uint32) {
	b.parallel = reuse.Resize(b.parallel, len(nodes))
	slots, spans, parallel, found := b.slots, b.spans, b.parallel, 0
	for i, p := range paths {
		n, s := &nodes[i], &slots[p]
		spans[s.at] = uint32(n.Bucket)<<bucketShift | uint32(n.Place())<<16 | uint32(n.Hidden())<<8 | uint32(n.Gap)
		s.at++
		parallel[found] = uint32(i)
		found += boolInt(s.parallel)
	}
	for _, i := range parallel[:found] {
		time, s := durations[nodes[i].Bucket], &slots[paths[i]]
		s.time += time
		s.idle += max(time-wait(nodes[i:]), 0)
	}
}

// durations has the least duration of each fine bucket.
var durations = func() (t [hist.FineBuckets]float32) {
	for b := range t {
		lo, _ := hist.Round(hist.FineScale).Bounds(uint16(b))
		t[b] = float32(lo)
	}
	return t
}()

// wait is how long the first of the nodes would wait for its children, if there were no gaps.
func wait(nodes []tree.Node) (frontier float32) {
	var stage, previous float32
	for c, end := uint32(1), nodes[0].Size(); c < end; c += nodes[c].Size() {
		n := &nodes[c]
		if !n.With() {
			stage = frontier
		}
		if !n.Repeats() {
			previous = stage
		}
		if n.Place().Awaited() {
			previous += durations[n.Bucket]
			frontier = max(frontier, previous)
		}
	}
	return frontier
}

const bucketShift = 19 // in Builder.spans

const octaves = hist.FineBuckets / octave

type octaveSums struct {
	places          [tree.Places]uint32
	covered, hidden uint32
}

func (b *Builder) countOctaves(dst []Octave, spans []uint32) []Octave {
	const shift = bucketShift + hist.FineScale
	first, last := spans[0]>>shift, spans[0]>>shift
	for _, v := range spans {
		o, place := &b.byOctave[v>>shift], tree.Place(v>>16&7)
		o.hidden += v >> 8 & 255
		o.places[place]++
		if place == tree.Ahead || place == tree.Async {
			o.covered += v & 255
		}
		first = min(first, v>>shift)
		last = max(last, v>>shift)
	}
	all := b.byOctave[first : last+1]
	for i := range all {
		if o := &all[i]; o.places != [tree.Places]uint32{} {
			mean := o.covered / max(o.places[tree.Ahead]+o.places[tree.Async], 1)
			counted := Octave{Places: o.places, Covered: uint8((mean*Whole + 127) / 255)}
			if counted.Movable() {
				counted.Hidden = levelOf(float64(o.hidden) / 255 / float64(counted.Count()))
			}
			dst = append(dst, counted)
		}
	}
	clear(all)
	return dst
}

// listWaits returns Cell.OwnWaits.
func (b *Builder) listWaits(spans []uint32) []tree.Wait {
	waits := take(&b.waits, len(spans))
	for i, v := range spans {
		if waits[i] = 0; tree.Place(v>>16&7) == tree.Beyond {
			waits[i] = max(tree.Wait(v), 1)
		}
	}
	return waits
}

// bin counts spans by their top bits, into the empty bins.
func (b *Builder) bin(bins []Bin, spans []uint32, shift uint8) []Bin {
	switch len(spans) {
	case 0:
		return bins
	case 1:
		return append(bins, Bin{uint16(spans[0] >> shift), 1})
	}
	lo, hi := uint32(math.MaxUint32), uint32(0)
	for _, v := range spans {
		v >>= shift % 32
		b.tally[v]++
		set(b.buckets[:]).add(v)
		lo, hi = min(lo, v), max(hi, v)
	}
	for v := range set(b.buckets[lo/64 : hi/64+1]).drain {
		v += int(lo &^ 63)
		bins = append(bins, Bin{uint16(v), b.tally[v]})
		b.tally[v] = 0
	}
	return bins
}
