package tree

import (
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Piece is a tree, or a fragment of one.
type Piece struct {
	Nodes                            []Node // in preorder, with children by start
	Window                           int64
	log                              *logged
	boundaries, keys, changes, exact part
	Step                             uint32 // see Head
	Fraction, Rank                   uint16 // likewise
	Fragment, Keep, twinned, local   bool
}

// logged is what the pieces of one chunk point into. A slot may have millions of pieces, so each has only offsets.
type logged struct {
	bytes    []byte
	glossary *[]byte
}

// part is a stretch of logged.bytes.
type part struct{ from, to uint32 }

func (p part) size() int { return int(p.to - p.from) }

func (l *logged) at(p part) []byte { return l.bytes[p.from:p.to:p.to] }

// partOf returns where a field lies that r has just read.
func (l *logged) partOf(field []byte, r *codec.Reader) part {
	to := len(l.bytes) - r.Len()
	return part{uint32(to - len(field)), uint32(to)}
}

// IsSplit reports whether the piece is a fragment, or has anchors of its own.
func (p *Piece) IsSplit() bool { return p.boundaries.size() > 0 }

// HasChanges reports whether the piece has any shared values.
func (p *Piece) HasChanges() bool { return p.changes.size() > 0 }

// ChangeBytes is the size of its shared values in the log.
func (p *Piece) ChangeBytes() int { return p.changes.size() }

// Changes returns those of the piece's shared values.
func (p *Piece) Changes() shared.Logged {
	return shared.Logged{Changes: p.log.at(p.changes), Glossary: *p.log.glossary}
}

// HasKeys reports whether the piece has keys.
func (p *Piece) HasKeys() bool { return p.keys.size() > 0 }

// PackedKeys returns the piece's keys as the log has them.
func (p *Piece) PackedKeys() stitch.Packed { return p.log.at(p.keys) }

// PrefetchNodes has the CPU load the piece's first nodes, as the pieces of a group lie far apart.
func (p *Piece) PrefetchNodes() {
	const perLine = 4
	for i := 0; i < min(len(p.Nodes), 32)+perLine-1; i += perLine {
		prefetch.At(p.Nodes, i)
	}
}

// PrefetchLogged does the same for its keys and changes.
func (p *Piece) PrefetchLogged() {
	for i := p.keys.from; i < min(p.keys.to, p.keys.from+512); i += prefetch.LineBytes {
		prefetch.At(p.log.bytes, int(i))
	}
	prefetch.At(p.log.bytes, int(p.changes.from))
	prefetch.At(p.log.bytes, int(p.changes.to))
}

// Keys sets k, and reuses its memory. It gets one for each of the Nodes.
func (p *Piece) Keys(k *stitch.Keys) {
	if k.ReadWhole(codec.NewReader(p.log.at(p.keys))); len(k.Spans) != len(p.Nodes) {
		k.Spans = reuse.Zeroed(k.Spans, len(p.Nodes))
	}
}

// Boundaries sets c, and reuses its memory.
func (p *Piece) Boundaries(c *Boundaries) {
	r := codec.NewReader(p.log.at(p.boundaries))
	if c.Local, c.Anchors = p.local, c.Anchors[:0]; p.Fragment {
		c.Key, c.Check = stitch.ReadKeyWith(r)
		c.Stamp = stitch.ReadStamp(r)
	}
	if c.Twinned = p.twinned; c.Twinned {
		c.Twin, c.TwinCheck = stitch.ReadKeyWith(r)
		c.Stamp = stitch.ReadStamp(r)
	}
	for r.Len() > 0 {
		key, check := stitch.ReadKeyWith(r)
		a := stitch.End{Key: key, Check: check, Stamp: stitch.ReadStamp(r), Node: uint32(r.Uvarint())}
		if int(a.Node) < len(p.Nodes) {
			c.Anchors = append(c.Anchors, a)
		}
	}
}

// Forest is the pieces of one slot, from all shards. It points into their logs.
type Forest struct {
	Pieces []*Piece
	// KeyBytes is the size of all their keys.
	KeyBytes int
	// FlatKeys has those of the spans that shards counted flat. Each element is any number of whole stitch.Keys.
	FlatKeys [][]byte
	// Unplaced has the fragments among those spans.
	Unplaced []stitch.Unplaced
	// Ops has a number for each row, which is equal for the rows of one operation, and less than their count. The caller keeps it up.
	Ops []uint32

	// A label's number is twice its row, unless it has a shift. Then it is twice its place in shifted, plus one.
	shifted []Label
	places  map[Label]uint32
	*memory
}

// memory is what one Forest hands to the next.
type memory struct {
	nodes  reuse.Slab[Node]
	pages  reuse.Slab[Piece]
	pieces []*Piece
	turns  []turn // by operation
	family uint32

	// Of the piece at hand.
	open     []uint32 // by depth: the last span there
	parallel []uint32 // the parents of spans that are With
}

var memories reuse.Pool[memory]

// Release empties the forest but for Ops, and hands its memory to the next.
func (f *Forest) Release() {
	if f.memory != nil {
		for _, p := range f.Pieces {
			p.log = nil // so that it keeps no chunk alive
		}
		f.pages.Reset()
		f.pieces, f.turns, f.family = f.Pieces[:0], f.turns[:0], 0
		f.nodes.Reset()
		memories.Put(f.memory)
	}
	*f = Forest{Ops: f.Ops}
}

// Hints surveys the shared values of a few pieces.
func (f *Forest) Hints() []shared.Hint {
	const surveyed = 256
	var sample [][]shared.Change
	var places []uint32
	for i := 0; i < len(f.Pieces); i += 1 + len(f.Pieces)/surveyed {
		p := f.Pieces[i]
		for len(places) < len(p.Nodes) {
			places = append(places, uint32(len(places)))
		}
		sample = append(sample, p.Changes().Decode(nil, places, false))
	}
	return shared.Survey(sample)
}

// Label returns the label of a node.
func (f *Forest) Label(n *Node) Label {
	if n.Label()&1 == 0 {
		return Label{Row: n.Label() / 2}
	}
	return f.shifted[n.Label()/2]
}

func (f *Forest) setLabel(n *Node, l Label) {
	number := 2 * l.Row
	if l.Shift != 0 {
		if f.places == nil {
			f.places = map[Label]uint32{}
		}
		if number = f.places[l]; number == 0 {
			number, f.shifted = 2*uint32(len(f.shifted))+1, append(f.shifted, l)
			f.places[l] = number
		}
	}
	n.call = number<<labelAt | n.call%(1<<labelAt)
}

// Relabel replaces each row.
func (f *Forest) Relabel(replace func(row uint32) uint32) {
	for _, p := range f.Pieces {
		for i := range p.Nodes {
			l := f.Label(&p.Nodes[i])
			f.setLabel(&p.Nodes[i], Label{replace(l.Row), l.Shift})
		}
	}
}

// Read adds some of a shard's log. rows maps the shard's row numbers to the forest's plus one, or to 0. glossary is the shard's too; see shared.Logged.
func (f *Forest) Read(r *codec.Reader, rows []uint32, glossary *[]byte) {
	*glossary = append(*glossary, r.Bytes()...)
	pieces, words := r.Count(), r.Bytes()
	if f.memory == nil {
		f.memory = memories.Get()
		f.Pieces = f.pieces
	}
	f.Pieces, f.turns = reuse.Reserve(f.Pieces, pieces), reuse.Extend(f.turns, len(f.Ops))
	free, log := f.nodes.Take(len(words)/wordBytes), &logged{r.Peek(), glossary}
	sound := uint64(r.Len()) <= math.MaxUint32 && readWords(free, words, rows)
	for window := int64(0); sound && pieces > 0 && len(free) > 0; pieces-- {
		flags := r.Byte()
		window += r.Varint()
		end := r.Uvarint()
		p := Piece{Window: window, Step: uint32(end >> 16), Fraction: uint16(end), log: log, Fragment: flags&headFragment != 0, Keep: flags&headKeep != 0, twinned: flags&headTwinned != 0, local: flags&headLocal != 0}
		if flags&headBoundaries != 0 {
			p.boundaries = log.partOf(r.Bytes(), r)
		}
		if flags&headKeys != 0 {
			p.keys = log.partOf(r.Take(int(r.Uint32())), r)
			f.KeyBytes += p.keys.size()
		}
		if flags&headChanges != 0 {
			p.changes = log.partOf(r.Bytes(), r)
		}
		if flags&headExact != 0 {
			p.Rank, p.exact = uint16(r.Uvarint()), log.partOf(r.Bytes(), r)
		}
		if p.Nodes = f.link(r, free); p.Nodes == nil {
			break
		}
		f.describe(p.Nodes)
		kept := &f.pages.Take(1)[0]
		*kept = p
		f.Pieces, free = append(f.Pieces, kept), free[len(p.Nodes):]
	}
	if !sound || pieces > 0 || len(free) > 0 {
		r.Fail("a bad span in a log")
	}
	if flat := r.Bytes(); len(flat) > 0 {
		f.FlatKeys = append(f.FlatKeys, flat)
	}
	f.Unplaced = stitch.ReadUnplaced(r, f.Unplaced)
}

// hasExtras stands for the depth of a span whose extras have it.
const hasExtras = wordDepths

// readWords fills in what each span's word says, with its depth in Up, and reports whether all are sound.
func readWords(nodes []Node, words []byte, rows []uint32) bool {
	buckets := uint16(hist.Round(hist.FineScale).Len())
	words = words[:wordBytes*len(nodes)]
	for i := range nodes {
		word := binary.LittleEndian.Uint64(words[wordBytes*i : wordBytes*i+wordBytes : wordBytes*i+wordBytes])
		if word>>rowAt >= uint64(len(rows)) {
			return false
		}
		n, row, bucket := &nodes[i], rows[word>>rowAt]-1, uint16(word>>bucketAt)%(1<<(extrasAt-bucketAt))
		if row >= MaxRows || bucket >= buckets || !soundFlags[uint8(word)] {
			return false
		}
		n.call, n.size, n.Up = 2*row<<labelAt|uint32(word&3), 1, uint32(word>>depthAt)%wordDepths|uint32(word>>extrasAt)&1*hasExtras
		n.Bucket, n.flags, n.Gap = bucket, uint8(word), uint8(word>>gapAt)
	}
	return true
}

// soundFlags says which first bytes a word may have.
var soundFlags = func() (sound [256]bool) {
	for flags := range sound {
		n := Node{flags: uint8(flags)}
		sound[flags] = n.Status() <= span.StatusError && n.Place() < Places
	}
	return sound
}()

// link finds the parents of the first piece of some spans, reads its extras, and returns it. It returns nil if they make no piece.
func (f *Forest) link(r *codec.Reader, nodes []Node) []Node {
	f.open, f.parallel = reuse.Resize(f.open, len(nodes)+1), reuse.Resize(f.parallel, len(nodes)+1)
	open, parallel, withs, deepest := f.open, f.parallel, 0, uint32(0)
	open[0] = 0
	for i := range nodes {
		n := &nodes[i]
		depth := n.Up
		if depth == 0 && i > 0 {
			nodes = nodes[:i]
			break
		}
		if depth >= hasExtras {
			depth = uint32(r.Uvarint())
			f.setLabel(n, Label{n.Label() / 2, r.Varint()})
			n.size |= uint32(r.Byte()) << sizeBits
		}
		if depth > deepest || depth == 0 != (i == 0) {
			return nil
		}
		parent := open[depth]
		n.Up, open[depth+1], deepest = uint32(i)-parent, uint32(i), depth+1
		parallel[withs] = parent
		withs += int(n.flags >> withAt & 1)
	}
	if f.parallel = parallel[:withs]; len(nodes) >= 1<<sizeBits || nodes[0].Label()&1 == 1 {
		return nil
	}
	return nodes[:len(nodes):len(nodes)]
}

// describe completes the sizes and calls of the piece that was linked last.
func (f *Forest) describe(nodes []Node) {
	var hidden uint8
	for i := len(nodes) - 1; i >= 0; i-- {
		n := &nodes[i]
		size := n.Size()
		n.call |= min(size-1, 1) * callParent
		if hidden |= n.Hidden(); n.Bucket == 0 {
			n.call |= uint32(bit(size == 1, callInstant) | bit(n.Amid(), callAmid))
		}
		if i > 0 {
			nodes[i-int(n.Up)].size += size
		}
	}
	for i := 1; hidden >= muchHidden && i < len(nodes); i++ {
		if nodes[i-1].Size() == nodes[i].Size()+1 && nodes[i].Up == 1 {
			nodes[i].call |= nodes[i].cutTurn(&nodes[i-1]) << turnAt
		}
	}
	parents := slices.Compact(f.parallel)
	if len(parents) > 2 { // a parent may be listed again after those below it
		slices.Sort(parents)
		parents = slices.Compact(parents)
	}
	for _, i := range parents {
		f.takeTurns(nodes[i:])
	}
}

// turn is where an operation last came among siblings.
type turn struct{ family, stage, child, number uint32 }

// takeTurns numbers the turns of the first node's children.
func (f *Forest) takeTurns(nodes []Node) {
	f.family++
	now := turn{family: f.family}
	for c := uint32(1); c < nodes[0].Size(); c += nodes[c].Size() {
		n := &nodes[c]
		now.child++
		now.number = 0
		if !n.With() {
			now.stage++
		}
		last := &f.turns[f.Ops[f.Label(n).Row]]
		if last.family == now.family {
			now.number = last.number
			if last.stage != now.stage && last.child+1 != now.child && !n.Repeats() {
				now.number = min(now.number+1, maxTurn)
			}
		}
		n.call |= now.number << turnAt
		if n.Bucket > 0 || last.family == now.family { // an instant may have run beside the next
			*last = now
		}
	}
}
