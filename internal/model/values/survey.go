package values

import (
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// stretch is how many spans of a segment are gone through column by column. Their cells stay in the nearest cache.
const stretch = 256

// stretchAt returns the cells of the stretch that begins at a cell.
func (s *segment) stretchAt(from int) []uint32 {
	return s.cells[from:min(from+stretch*s.width, len(s.cells))]
}

// builder counts one service.
type builder struct {
	*Owner
	*scratch
	policy
	t                   *Table
	folded, callersUsed Services

	spans, traces uint64
	resources     []uint32 // as places in used, like all lists of values from here on
	usedKeys      []*key
	found         []*verdict // its causes
	server        bool       // the row at hand is a server's
	causal        uint64     // a bit for each column that has a cause

	unshared                     bool // see logged
	lostValues, lostDependencies bool
	// By level: about how many counts it has, and how many bytes of words.
	entries, wordBytes [Levels]float64
	keptValues         [Levels]int
}

// scratch is the memory that one service value sets to the next.
type scratch struct {
	rows        []row
	segments    []*segment
	used        []used              // from 1
	joined      reuse.Slab[segment] // see coalesce
	joinedCells reuse.Slab[uint32]
	joinedAttrs reuse.Slab[attr]
	suspects    reuse.Slab[suspect]

	// By place in Owner.values.
	tallies    []tally  // all zero between groups
	uses       []uint32 // all zero between services
	tuples     []tuple
	inGroup    []uint32   // those with a tally
	ones       [128]tally // of each of the spans at hand
	manyValued []attr     // of the segment at hand
	inRow      []*key
	inOp       []uint32 // of used: those that the operation at hand has
	touched    uint32   // keeps loads from being optimized away

	periods periodFinder
	joiner
	classMemory
	durations [maxCauses][2][buckets]uint32 // of all of a cause's spans, and of its server spans
}

var scratches reuse.Pool[scratch]

// used is a value of the service at hand.
type used struct {
	*value
	*suspect // nil while it is a rare value among many
	uses     uint64
	id       uint32 // its place in Owner.values
	number   uint32 // in its Table, after any trimming
	groups   uint32 // the operations and statuses that have it
	chosen   bool   // as a cause
}

// Past the first alwaysSuspect values of a key, one is only weighed if it has the share of one that stands out, and once it has leastSuspect uses.
const alwaysSuspect, leastSuspect = 256, 8

func (b *builder) begin() {
	b.rows, b.used = b.rows[:0], append(b.used[:0], used{})
	b.tallies, b.tuples = reuse.Resize(b.tallies, len(b.values)), reuse.Resize(b.tuples, len(b.values))
	b.uses = reuse.Resize(b.uses, len(b.values))
	b.suspects.Reset()
	b.resetClasses()
}

// forget clears what the Owner's values and keys know of this service.
func (b *builder) forget() {
	for i := range b.used {
		b.values[b.used[i].id].used = 0
	}
	for _, k := range b.usedKeys {
		for _, id := range k.rare {
			b.uses[id], b.tallies[id] = 0, 0
		}
		k.keyStats = keyStats{values: k.values[:0], rare: k.rare[:0], digests: k.digests[:0]}
	}
}

// end is forget, and hands the scratch on. That must not follow a failure, which may leave it dirty.
func (b *builder) end() {
	b.forget()
	clear(b.segments) // so that it does not keep the slot alive
	clear(b.used)
	clear(b.inRow[:cap(b.inRow)])
	scratches.Put(b.scratch)
}

// key is a key of spans or of resources.
type key struct {
	name     string
	hash     uint64
	number   uint32   // its place in Owner.keys
	inSlot   int      // how many values it has there
	sizes    []uint32 // by integer: its place in Owner.values, or 0
	resource bool
	shared   bool // on some shard
	keyStats
}

// keyStats is what is known of a key in the service at hand.
type keyStats struct {
	listed   bool // in usedKeys
	digested bool // a shard had only the digest of some use
	values   []uint32
	// The places in Owner.values of those that are too rare to be weighed, or to be kept of an id. They are not in values.
	rare         []uint32
	rareUses     uint64
	types        uint8 // a bit for each that its values may have
	uses, opaque uint64
	// Of its opaque uses: how many came with a digest as a sample, and the first few distinct digests.
	sampled uint64
	digests []uint64
	// How many uses its remainders have, and how many of those came with a digest.
	remaining, lumped uint64
	opaqueValues      int // in values
	// Of the rows of several traces that have it: how many, and in how many it is constant. A large row counts as several.
	rows, constant  int
	inRow, rowValue uint32 // the spans of the row at hand that have it, and the value of them all or 0
	column          int
	kept            []uint32
}

// note takes a use whose digest names no value.
func (k *key) note(d *digested) {
	k.lumped, k.sampled = k.lumped+1, k.sampled+uint64(bit(d.sampled))
	if k.hasFewDigests() && !slices.Contains(k.digests, d.digest) {
		k.digests = append(k.digests, d.digest)
	}
}

func (k *key) hasFewDigests() bool { return len(k.digests) <= gatedValues }

// specific reports whether the key's values go with the row, as a route's or a statement's do.
func (k *key) specific() bool { return k.rows > 0 && 5*k.constant >= 4*k.rows }

// survey reads the service once, for its values' uses and scores.
func (b *builder) survey() {
	b.coalesce()
	b.findRare()
	// Spans are compared with others of their operation and status, so that a dimension can be a cause.
	for rest := b.rows; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Op.Hash == rest[0].Op.Hash {
			n++
		}
		var op outcomes
		b.server = rest[0].Op.Kind == span.KindServer
		for status := range span.StatusError + 1 {
			var all sum
			for i := range rest[:n] {
				if rest[i].status == status {
					b.surveyRow(&rest[i], &all)
					op[bit(status == span.StatusError)] += float64(rest[i].spans)
				}
			}
			b.closeGroup(&all, status == span.StatusError)
		}
		for _, at := range b.inOp {
			b.used[at].weighFailures(op, b.server)
		}
		rest, b.inOp = rest[n:], b.inOp[:0]
	}
	b.usedKeys = slices.DeleteFunc(b.usedKeys, func(k *key) bool { // such as one that only has digests of rows without a place
		if k.uses == 0 {
			k.keyStats = keyStats{}
		}
		return k.uses == 0
	})
	for _, k := range b.usedKeys {
		if len(k.rare) > 0 && (k.specific() || b.keepsMany(k) || bits.OnesCount8(k.types) > 1) {
			for _, id := range k.rare {
				v := &b.used[b.use(id)]
				v.uses, v.groups, b.uses[id], b.tallies[id] = uint64(b.uses[id]), b.uses[id], 0, 0
			}
			k.rare, k.rareUses = k.rare[:0], 0
		}
	}
}

// list adds a key to those that are used.
func (b *builder) list(k *key) *key {
	if !k.listed {
		k.listed, b.usedKeys = true, append(b.usedKeys, k)
	}
	return k
}

// findRare counts the values of the keys that have many, and sets the rare ones aside. Most of a service's values are such.
// Their tallies are never 0, so no group lists them.
func (b *builder) findRare() {
	const never = 1 << 31 // among an opaque value's uses
	for _, s := range b.segments {
		many := b.manyValued[:0]
		for _, a := range s.attrs {
			k := b.keys[a.key]
			if k.inSlot <= alwaysSuspect {
				continue
			}
			b.list(k).rareUses += uint64(s.spans)
			if b.uses[a.id] == 0 {
				k.rare, k.types = append(k.rare, a.id), k.types|1<<b.values[a.id].typ
			}
			if a.cell == 0 {
				b.uses[a.id] += uint32(s.spans)
			} else {
				b.uses[a.id] |= never
				many = append(many, a)
			}
		}
		for from := 0; from < len(s.cells); from += stretch * s.width {
			for _, a := range many {
				k := b.keys[a.key]
				k.rare = countCells(b.uses, k.rare, s.stretchAt(from)[a.cell:], s.width)
			}
		}
		b.manyValued = many
	}
	for _, k := range b.usedKeys {
		all, least, first := k.rare, (k.rareUses+399)/400, alwaysSuspect
		if len(all) > alwaysSuspect && b.measures(k) {
			first = 0
		}
		k.rare, k.rareUses = all[:0], 0
		for i, id := range all {
			if uses := uint64(b.uses[id]); i >= first && uses < least {
				k.rare, k.rareUses, b.tallies[id] = append(k.rare, id), k.rareUses+uses, 1
			} else {
				b.uses[id] = 0
			}
		}
		k.uses = k.rareUses
	}
}

// countCells counts every stride-th cell, and appends those that had no uses, without a branch.
func countCells(uses, fresh, cells []uint32, stride int) []uint32 {
	n := len(fresh)
	fresh = reuse.Reserve(fresh, min(len(cells)/stride, len(uses))+2)
	fresh = fresh[:cap(fresh)]
	for i := 0; i < len(cells); i += stride {
		id := cells[i]
		had := uses[id]
		fresh[n], uses[id] = id, had+1
		n += bit(had == 0)
	}
	return fresh[:n]
}

func (b *builder) surveyRow(r *row, all *sum) {
	tail := r.tail()
	for _, s := range r.segments {
		for cells := s.cells; len(cells) > 0; {
			if all.spans() == groupSpans {
				b.closeGroup(all, r.status == span.StatusError)
			}
			n := min(len(cells), s.width*min(int(groupSpans-all.spans()), len(b.ones)))
			whole := b.tallySpans(r, cells[:n], s.width, tail, all)
			for _, a := range s.attrs {
				if a.cell == 0 {
					b.tally(a.id, whole)
				}
			}
			cells = cells[n:]
		}
		b.lostValues = b.lostValues || len(s.attrs) == span.MaxAttrs // a span is full, so intake may have left some out
	}
	if b.spans += uint64(r.spans); r.traces > 1 {
		b.findConstants(r)
	}
}

// tallySpans adds some spans of a row to the tallies of their resources and variables, and to a sum. It returns the tally of them all.
func (b *builder) tallySpans(r *row, cells []uint32, width int, tail uint32, all *sum) (whole tally) {
	var squares, heads uint64
	ones := b.ones[:len(cells)/width]
	for i := range ones {
		head := cells[i*width+headCell]
		log := logs[head%newTraceOfRow]
		ones[i] = tallyOf(log, log > tail)
		whole, squares, heads = whole+ones[i], squares+uint64(log*log), heads+uint64(head&newTraceOfRow)+uint64(head&newTraceOfService)<<32
	}
	r.traces, b.traces = r.traces+int(uint32(heads)/newTraceOfRow), b.traces+heads>>32/newTraceOfService
	// Few values are still new to a group that has had many spans, so a branch for those is then guessed well.
	if all.spans() >= 128 {
		b.tallyKnown(cells, width, ones)
	} else {
		n := len(b.inGroup)
		inGroup := slices.Grow(b.inGroup, len(cells))[:n+len(cells)]
		for i, one := range ones {
			n = tallyCells(b.tallies, inGroup, n, cells[i*width+resourceCell:(i+1)*width], one)
		}
		b.inGroup = inGroup[:n]
	}
	all.tally, all.squares = all.tally+whole, all.squares+squares
	return whole
}

// tallyKnown is builder.tally for each cell of some spans.
func (b *builder) tallyKnown(cells []uint32, width int, ones []tally) {
	tallies := b.tallies
	for i, one := range ones {
		for rest := cells[i*width+resourceCell : (i+1)*width]; len(rest) > 0; {
			if rest = addToKnown(tallies, rest, one); len(rest) > 0 {
				b.tally(rest[0], one)
				rest = rest[1:]
			}
		}
	}
}

// addToKnown adds to the tallies of some cells, up to the first that has none. It returns the cells from that on.
func addToKnown(tallies []tally, cells []uint32, add tally) []uint32 {
	for i, id := range cells {
		t := tallies[id]
		if t == 0 {
			return cells[i:]
		}
		tallies[id] = t + add
	}
	return nil
}

// tallyCells is builder.tally for each cell, without a branch. It returns how many of inGroup are then in use.
func tallyCells(tallies []tally, inGroup []uint32, n int, cells []uint32, add tally) int {
	for _, id := range cells {
		t := tallies[id]
		inGroup[n], tallies[id] = id, t+add
		n += bit(t == 0)
	}
	return n
}

func (b *builder) tally(id uint32, add tally) {
	if b.tallies[id] == 0 {
		b.inGroup = append(b.inGroup, id)
	}
	b.tallies[id] += add
}

// findConstants notes which keys have one value in a row.
func (b *builder) findConstants(r *row) {
	keys := b.inRow[:0]
	for _, s := range r.segments {
		for _, a := range s.attrs {
			k, id := b.keys[a.key], a.id
			if k.inRow > 0 && k.rowValue == 0 {
				continue
			}
			if a.cell > 0 {
				if id = s.constant(a.cell); id == a.id {
					continue // all are opaque
				}
			}
			if k.inRow == 0 {
				keys, k.rowValue = append(keys, k), id
			}
			k.inRow, k.rowValue = k.inRow+uint32(s.spans), id*uint32(bit(id == k.rowValue))
		}
	}
	weight := 1 + r.spans>>10
	for _, k := range keys {
		k.rows, k.constant, k.inRow = k.rows+weight, k.constant+weight*bit(k.rowValue != 0 && int(k.inRow) == r.spans), 0
	}
	b.inRow = keys
}

// closeGroup adds what the values had in one operation and status to what they have in all.
func (b *builder) closeGroup(all *sum, failed bool) {
	if all.tally == 0 {
		return
	}
	norm := all.norm()
	*all = sum{}
	for _, id := range b.inGroup { // apart, so that the cache misses overlap
		b.touched += b.values[id].used
	}
	for i := 0; i < len(b.inGroup); i++ { // it grows by the members of resources
		id := b.inGroup[i]
		t := b.tallies[id]
		b.tallies[id] = 0
		at := b.use(id)
		v := &b.used[at]
		v.uses += uint64(t.spans())
		if v.key == nil {
			for _, m := range v.members {
				b.tally(m, t)
			}
			continue
		}
		v.key.uses += uint64(t.spans())
		v.key.opaque += uint64(t.spans()) * uint64(bit(v.opaque))
		v.key.remaining += uint64(t.spans()) * uint64(bit(v.remainder))
		if v.groups++; v.suspect == nil {
			if len(v.key.values) > alwaysSuspect && (v.uses < leastSuspect || 400*v.uses < v.key.uses) {
				continue
			}
			v.suspect = &b.suspects.Zeroed(1)[0]
		}
		if v.inOp == (outcomes{}) {
			b.inOp = append(b.inOp, at)
		}
		v.inOp[bit(failed)] += float64(t.spans())
		v.weigh(t, &norm, b.server)
	}
	b.inGroup = b.inGroup[:0]
}

// use returns the place in b.used of a place in Owner.values.
func (b *builder) use(id uint32) uint32 {
	v := &b.values[id]
	if v.used != 0 {
		return v.used
	}
	v.used, b.used = uint32(len(b.used)), append(b.used, used{value: v, id: id})
	if k := v.key; k == nil {
		b.resources, b.lostValues = append(b.resources, v.used), b.lostValues || v.short
	} else {
		b.list(k)
		k.values, k.types, k.opaqueValues = append(k.values, v.used), k.types|1<<v.typ, k.opaqueValues+bit(v.opaque)
	}
	return v.used
}
