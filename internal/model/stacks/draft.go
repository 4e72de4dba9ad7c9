package stacks

import (
	"encoding/binary"
	"fmt"
	"unsafe"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
)

// A draft is a series without its key, in the order in which a builder met its names and nodes.
// Records and accumulators hold drafts, so that only the names that reach a model are ever sorted.
// Its nodes are in columns, so that no branch depends on a node's flags. journal/profile-drafts.md has the figures.

// A node's four flags in a draft are hasSelf, hasCut and these.
const (
	hasParent = 4 // other than the node before
	hasName   = 8 // that an earlier node has too
)

// nameState says what has been done to a draft's names, so that whoever adds it does only the rest.
type nameState uint8

const (
	namesRaw     nameState = 1 << iota // they are not normalized
	namesBlanked                       // they have no credentials
	namesCounted                       // each is what CountedAs returns
)

// markNames adds to the nameState of a draft.
func markNames(draft []byte, state nameState) {
	r := codec.NewReader(draft)
	for range 6 {
		r.Uvarint()
	}
	draft[len(draft)-r.Len()] |= byte(state)
}

// referenceBytes is the width of a node's or name's number, in a draft of so many nodes.
func referenceBytes(nodes int) uint32 { return 2 + uint32(min(nodes>>16, 1)) }

// nonzero is 1 or 0, without a branch.
func nonzero(v uint64) uint32 { return uint32((v | -v) >> 63) }

// appendDraft appends the builder's sum, pruned if it is past the limits of a series. It returns the number of nodes too.
func (b *builder) appendDraft(dst []byte) (_ []byte, nodes int) {
	if b.mayNeedPruning() && !b.isPruned {
		if s := b.normalized(); len(s.nodes) > maxNodes || len(s.names) > maxNames || b.raw {
			return appendDraftOf(dst, s.fit(maxNodes, maxNames))
		}
	}
	flags, references, used, timed := b.draftNodes()
	unit, anyFolded := divisor(0), false
	for _, i := range timed {
		unit = unit.with(b.vertices[i].self).with(b.vertices[i].pruned)
	}
	for fn, f := range b.folded {
		if f == (times{}) {
			continue
		}
		if unit, anyFolded = unit.with(f.self).with(f.total), true; b.rank[fn] == 0 {
			used = append(used, uint32(fn))
		}
	}
	unit = max(unit, 1)
	var state nameState
	if b.raw {
		state = namesRaw
	} else if len(b.countedAs) == len(b.names) && len(b.names) > 0 {
		state = namesCounted
	}
	for _, v := range [...]uint64{b.profiles, b.samples, b.nanos, b.slack, uint64(unit), uint64(len(b.vertices)), uint64(state), uint64(len(used))} {
		dst = binary.AppendUvarint(dst, v)
	}
	text := b.plain[:0]
	for _, fn := range used {
		dst, text = binary.AppendUvarint(dst, uint64(len(b.names[fn]))), append(text, b.names[fn]...)
	}
	if anyFolded {
		b.folded = reuse.Extend(b.folded, len(b.names))
	} else {
		used = nil
	}
	dst = binary.AppendUvarint(dst, uint64(len(used)))
	for _, fn := range used {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, b.folded[fn].self/uint64(unit)), b.folded[fn].total/uint64(unit))
	}
	b.plain, b.packed = text, codec.AppendS2(b.packed[:0], text)
	dst = codec.AppendBytes(append(codec.AppendBytes(dst, b.packed), flags...), references)
	for _, i := range timed {
		for _, nanos := range [...]uint64{b.vertices[i].self, b.vertices[i].pruned} {
			if nanos > 0 {
				dst = binary.AppendUvarint(dst, nanos/uint64(unit))
			}
		}
	}
	return dst, len(b.vertices)
}

func (b *builder) mayNeedPruning() bool { return len(b.vertices) > maxNodes || len(b.names) > maxNames }

// normalized returns the sum with its names as they are counted, which pruning needs.
func (b *builder) normalized() *Series {
	s := b.unsorted(new(Series))
	if b.raw {
		return s.renamed(Normalize)
	}
	return s
}

// draftNodes returns two columns of a draft, the names that nodes use in the order of their first use, and the
// vertices that have time. It sets b.rank to each name's place in used plus one.
func (b *builder) draftNodes() (flags, references []byte, used, timed []uint32) {
	n, width := len(b.vertices), referenceBytes(len(b.vertices))
	b.rank, b.a, b.b = reuse.Zeroed(b.rank, len(b.names)), reuse.Resize(b.a, len(b.names)+1), reuse.Resize(b.b, n+1)
	b.spare = reuse.Resize(b.spare, (n+1)/2+2*n*int(width)+4)
	flags, references, used, timed = b.spare[:(n+1)/2], b.spare[(n+1)/2:], b.a, b.b
	clear(flags)
	var at, names, times uint32
	for i, v := range b.vertices {
		f := nonzero(v.self)*hasSelf | nonzero(v.pruned)*hasCut
		timed[times] = uint32(i)
		times += (f + 3) / 4
		if i > 0 {
			place, jumps := b.rank[v.fn], nonzero(uint64(uint32(i-1)-v.parent))
			known := nonzero(uint64(place))
			used[names] = v.fn
			names += 1 - known
			b.rank[v.fn] = place | names&(known-1)
			binary.LittleEndian.PutUint32(references[at:], v.parent)
			at += jumps * width
			binary.LittleEndian.PutUint32(references[at:], place)
			at += known * width
			f |= jumps*hasParent | known*hasName
		}
		flags[i/2] |= byte(f << (i & 1 * 4))
	}
	clear(references[at : at+4]) // lets the last be read as a word
	return flags, references[:at+4], used[:names], timed[:times]
}

func appendDraftOf(dst []byte, s *Series) (_ []byte, nodes int) {
	b := newBuilder()
	defer b.release()
	b.add(s)
	return b.appendDraft(dst)
}

// draftHead is what a draft says of itself before its names.
type draftHead struct {
	profiles, samples, nanos, slack, unit uint64
	nodes, names                          int
	state                                 nameState
}

func readDraftHead(r *codec.Reader) draftHead {
	h := draftHead{profiles: r.Uvarint(), samples: r.Uvarint(), nanos: r.Uvarint(), slack: r.Uvarint(), unit: r.Uvarint()}
	h.nodes, h.state, h.names = int(min(r.Uvarint(), MaxStacks)), nameState(r.Byte()), r.Count()
	return h
}

func totalOf(draft []byte) total {
	h := readDraftHead(codec.NewReader(draft))
	return total{h.nanos, h.samples}
}

// totalsOf returns a draft's series with all its time pruned. It does not read the tree.
func totalsOf(draft []byte) (*Series, error) {
	r := codec.NewReader(draft)
	h := readDraftHead(r)
	return stackless(h.profiles, total{h.nanos, h.samples}), r.Err()
}

// addDraft adds a draft, and keeps nothing of its memory. After an error the builder's sum means nothing.
func (b *builder) addDraft(draft []byte) error {
	r := codec.NewReader(draft)
	h := readDraftHead(r)
	b.profiles, b.samples, b.nanos, b.slack = b.profiles+h.profiles, b.samples+h.samples, b.nanos+h.nanos, Plus(b.slack, h.slack)
	b.c = reuse.Resize(b.c, h.names+1)
	ends := b.c // of the names in their text, after a 0
	ends[0] = 0
	for i := range h.names {
		ends[i+1] = min(ends[i]+uint32(min(r.Uvarint(), maxNameBytes)), maxNameBytes+1)
	}
	folded := make([]times, r.Count())
	for i := range folded {
		folded[i] = times{r.Uvarint() * h.unit, r.Uvarint() * h.unit}
	}
	packed, flags, references := r.Bytes(), r.Take((h.nodes+1)/2), r.Bytes()
	if r.Err() != nil {
		return r.Err()
	}
	text, err := codec.ReadS2(b.plain, packed, maxNameBytes)
	if err != nil {
		return fmt.Errorf("a profile's names: %w", err)
	}
	if b.plain = text; len(text) != int(ends[h.names]) || len(folded) > h.names || h.nodes == 0 {
		return errBadDraft
	}
	numbers := b.addNames(unsafe.String(unsafe.SliceData(text), len(text)), ends, h.state)
	b.addFolded(folded, numbers)
	if !b.addNodes(flags, references, h.nodes, numbers) || b.addTimes(flags, r, h.unit) != h.nanos || r.Len() > 0 {
		return errBadDraft
	}
	return r.Err()
}

var errBadDraft = fmt.Errorf("%w: a profile's call tree", codec.ErrCorrupt)

// addNames returns the builder's numbers for a draft's names. A name is rewritten only the first time that it comes.
func (b *builder) addNames(text string, ends []uint32, state nameState) []uint32 {
	if b.unmerged {
		return b.addBareNames(text, ends, state&namesRaw != 0)
	}
	b.rank = reuse.Resize(b.rank, len(ends)-1)
	numbers, first := b.rank, len(b.names)
	for i := range numbers {
		numbers[i] = b.copyName(text[ends[i]:ends[i+1]])
	}
	end := len(b.names)
	if b.raw {
		return numbers
	}
	for fn := len(b.countedAs); fn < len(b.names); fn++ {
		counted := uint32(fn)
		if first <= fn && fn < end {
			if name := state.counted(b.names[fn]); name != b.names[fn] {
				counted = b.name(name)
			}
		}
		b.countedAs = append(b.countedAs, counted)
	}
	for i, fn := range numbers {
		numbers[i] = b.countedAs[fn]
	}
	return numbers
}

// addNodes reads what draftNodes wrote, and sets b.b to each node's vertex.
func (b *builder) addNodes(flags, references []byte, count int, numbers []uint32) bool {
	b.b = reuse.Zeroed(b.b, count)
	width := referenceBytes(count)
	mask := uint32(1)<<(8*width) - 1
	var at, used uint32
	for i := uint32(1); i < uint32(count); i++ {
		f := uint32(flags[i/2]) >> (i & 1 * 4)
		jumps, known := f/hasParent&1, f/hasName&1
		second := at + jumps*width
		if int(second)+4 > len(references) {
			return false
		}
		used += 1 - known
		parent := binary.LittleEndian.Uint32(references[at:])&mask&-jumps | (i-1)&(jumps-1)
		place := binary.LittleEndian.Uint32(references[second:])&mask&-known | used&(known-1)
		if at = second + known*width; parent >= i || place-1 >= uint32(len(numbers)) {
			return false
		}
		if b.unmerged {
			b.b[i], b.vertices = i, append(b.vertices, vertex{link: link{parent, place - 1}})
		} else {
			b.b[i] = b.child(b.b[parent], numbers[place-1])
		}
	}
	return true
}

// addTimes reads the times of the nodes in b.b, and returns their sum.
func (b *builder) addTimes(flags []byte, r *codec.Reader, unit uint64) (sum uint64) {
	b.a = reuse.Resize(b.a, len(b.b)+1)
	timed, n := b.a, uint32(0) // each is a vertex and two flags
	for i, vertex := range b.b {
		f := uint32(flags[i/2]) >> (i & 1 * 4) & (hasSelf | hasCut)
		timed[n] = vertex<<2 | f
		n += (f + 3) / 4
	}
	for _, t := range timed[:n] {
		var self, pruned uint64
		if t&hasSelf != 0 {
			self = r.Uvarint() * unit
		}
		if t&hasCut != 0 {
			pruned = r.Uvarint() * unit
		}
		v := &b.vertices[t>>2]
		v.self, v.pruned, sum = v.self+self, v.pruned+pruned, sum+self+pruned
	}
	return sum
}
