package values

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// policy says what a rung keeps. It always keeps a cause's value.
type policy struct {
	many     int     // how many values a key with more than gatedValues keeps, whatever their shares
	share    float64 // the share of its key at which a value is kept anyway
	tail     float64 // the share that a key with up to gatedValues values may lose
	specific bool    // all values are kept of a key that goes with the row
	joint    bool    // combinations, callers and causes are kept
}

// policies has one entry for each rung but the last.
var policies = [Rungs - 1]policy{
	{many: 4096, share: 0.0025, specific: true, joint: true},
	{share: 0.01, specific: true, joint: true},
	{share: 0.02, tail: 1, joint: true},
	{share: 0.25, tail: 1},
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

	lostValues, lostDependencies bool
	// By rung: about how many counts it has, and how many bytes of words.
	entries, wordBytes [Rungs]float64
	keptValues         [Rungs]int
}

// scratch is the memory that one service hands to the next.
type scratch struct {
	rows     []row
	segments []*segment
	used     []used // from 1
	suspects reuse.Slab[suspect]

	// By place in Owner.values.
	tallies []tally  // all zero between groups
	uses    []uint32 // all zero between services
	cards   []card
	inGroup []uint32 // those with a tally
	inRow   []*key
	inOp    []uint32 // of used: those that the operation at hand has
	touched uint32   // keeps loads from being optimized away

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

// Past the first alwaysSuspect values of a key, one is only weighed once it has leastSuspect uses, and the share of one that stands out.
const alwaysSuspect, leastSuspect = 256, 8

func (b *builder) begin() {
	b.rows, b.used = b.rows[:0], append(b.used[:0], used{})
	b.tallies, b.cards = reuse.Resize(b.tallies, len(b.values)), reuse.Resize(b.cards, len(b.values))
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
	keyStats
}

// keyStats is what is known of a key in the service at hand.
type keyStats struct {
	listed bool // in usedKeys
	values []uint32
	// The places in Owner.values of those that are too rare to be weighed, or to be kept of an id. They are not in values.
	rare         []uint32
	rareUses     uint64
	types        uint8 // a bit for each that its values may have
	uses, opaque uint64
	// Of its opaque uses, how many came with a digest, and the first few distinct digests.
	digested uint64
	digests  []uint64
	// Of the rows of several traces that have it: how many, and in how many it is constant. A large row counts as several.
	rows, constant  int
	inRow, rowValue uint32 // the spans of the row at hand that have it, and the value of them all or 0
	column          int
	kept            []uint32
}

func (k *key) note(digest uint64) {
	if k.digested++; len(k.digests) <= gatedValues && !slices.Contains(k.digests, digest) {
		k.digests = append(k.digests, digest)
	}
}

// specific reports whether the key's values go with the row, as a route's or a statement's do.
func (k *key) specific() bool { return k.rows > 0 && 5*k.constant >= 4*k.rows }

// survey reads the service once, for its values' uses and scores.
func (b *builder) survey(digests []digested) {
	for _, d := range digests {
		if k, named := b.values[d.opaque].key, b.named(d.digest); named != 0 && b.values[named].key == k {
			*d.cell = named
		} else {
			b.list(k).note(d.digest)
		}
	}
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
	for i, s := range b.segments {
		if i%32 == 0 { // so that the cache misses overlap
			for _, next := range b.segments[i:min(i+32, len(b.segments))] {
				b.touched += next.cells[0] + next.cells[len(next.cells)-1]
				for j := 0; j < len(next.attrs); j += 5 {
					b.touched += next.attrs[j].id
				}
			}
		}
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
				k.rare = countCells(b.uses, k.rare, s.cells[a.cell:], s.width)
			}
		}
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
	fresh = reuse.Reserve(fresh, len(cells))
	fresh = fresh[:cap(fresh)]
	for i := 0; i < len(cells); i += stride {
		id := cells[i]
		fresh[n] = id
		n += bit(uses[id] == 0)
		uses[id]++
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
			n := min(len(cells), s.width*int(min(groupSpans-all.spans(), 1<<10)))
			whole := b.tallySpans(r, cells[:n], s.width, tail, all)
			for _, a := range s.attrs {
				if a.cell == 0 {
					b.tally(a.id, whole)
				}
			}
			cells = cells[n:]
		}
		b.lostValues = b.lostValues || len(s.attrs) == maxAttrs // a span is full, so intake may have left some out
	}
	if b.spans += uint64(r.spans); r.traces > 1 {
		b.findConstants(r)
	}
}

// tallySpans adds some spans of a row to the tallies of their resources and variables, and to a sum. It returns the tally of them all.
func (b *builder) tallySpans(r *row, cells []uint32, width int, tail uint32, all *sum) (whole tally) {
	n, heads := len(b.inGroup), uint64(0)
	inGroup := slices.Grow(b.inGroup, len(cells))[:n+len(cells)]
	for ; len(cells) > 0; cells = cells[width:] {
		head := cells[headCell]
		log := logs[head%newTraceOfRow]
		one := tallyOf(log, log > tail)
		whole, all.squares, heads = whole+one, all.squares+uint64(log*log), heads+uint64(head/newTraceOfRow&1)+uint64(head/newTraceOfService&1)<<32
		n = tallyCells(b.tallies, inGroup, n, cells[resourceCell:width], one)
	}
	b.inGroup, r.traces, b.traces, all.tally = inGroup[:n], r.traces+int(uint32(heads)), b.traces+heads>>32, all.tally+whole
	return whole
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
		b.list(k).values, k.types = append(k.values, v.used), k.types|1<<v.typ
	}
	return v.used
}

// distinct is the number of a key's values, but counts few of those that intake made opaque.
func (k *key) distinct() int { return len(k.values) + len(k.rare) - bit(k.opaque > 0) + len(k.digests) }

// gated reports whether a key surely has no more than gatedValues values.
func (k *key) gated() bool { return k.distinct() <= gatedValues && (k.opaque == 0 || k.digested > 0) }

// recurs reports whether a key's values come in several traces each, as those of an id do not.
func (b *builder) recurs(k *key) bool {
	return b.often(k.uses-k.opaque+k.digested, k.distinct())
}

// opaqueRecur is recurs for the values that intake left out. An id may be on every span of its trace, so uses are scaled to traces.
func (b *builder) opaqueRecur(k *key) bool {
	return b.often(min(k.digested, k.opaque*b.traces/k.uses), len(k.digests))
}

// often reports whether so many values with so many uses recur.
func (b *builder) often(uses uint64, values int) bool {
	return float64(min(uses, b.traces)) >= 3+2.5*float64(values)
}

// keepsMany reports whether a key with more than gatedValues values is neither an id nor a measurement.
func (b *builder) keepsMany(k *key) bool {
	return k.resource || b.recurs(k) && 2*k.opaque <= k.uses && !b.measures(k)
}

func (b *builder) measures(k *key) bool {
	return k.types&(1<<span.TypeInt|1<<span.TypeDouble) != 0 && span.Measures(k.name)
}

// leastOfID is the uses that a value of an id must have. Only one that stands out is worth its bytes.
func leastOfID(k *key, p policy) float64 {
	return max(p.share*float64(k.uses), 3*float64(k.uses)/float64(max(k.distinct(), 1)), 2)
}

// keeps returns how many of a key's values a policy keeps, given those that are named, the most used first.
func (b *builder) keeps(k *key, named []uint32, p policy) (n int) {
	least, lost := p.share*float64(k.uses), 0.0
	switch {
	case p.specific && k.specific(), k.gated() && p.tail == 0:
		return len(named)
	case k.gated():
		for n = len(named); n > 0; n-- {
			uses := float64(b.used[named[n-1]].uses)
			if lost += uses; uses >= least || lost > p.tail*float64(k.uses) {
				break
			}
		}
		return n
	case b.keepsMany(k):
		n = min(len(named), p.many)
	default:
		least = leastOfID(k, p)
	}
	for n < len(named) && float64(b.used[named[n]].uses) >= max(least, 2) {
		n++
	}
	return n
}

// number decides which values are kept, and gives the table its keys, pairs and columns.
func (b *builder) number(c *Counted) {
	slices.SortFunc(b.usedKeys, func(x, y *key) int {
		return cmp.Or(cmp.Compare(y.uses, x.uses), strings.Compare(x.name, y.name), bit(x.resource)-bit(y.resource))
	})
	columns := bundles
	for _, k := range b.usedKeys {
		switch k.kept = b.trim(k, c); {
		case k.resource:
			k.column = resourceColumn
		case k.name == span.KeyEventName:
			k.column = eventColumn
		case columns == maxColumns:
			k.column = rareColumn
		default:
			k.column, columns = bundles, columns+1
		}
	}
	// A key with more values comes first, since it may decide one with fewer.
	slices.SortFunc(b.usedKeys, func(x, y *key) int {
		return cmp.Or(x.column-y.column, bit(x.column == bundles)*(len(y.kept)-len(x.kept)), len(x.name)-len(y.name), strings.Compare(x.name, y.name))
	})
	t := b.t
	t.columns = make([]column, bundles, columns)
	for i := range t.columns {
		t.columns[i].values = [][]uint32{absent: nil}
	}
	for _, k := range b.usedKeys {
		first, others := uint32(len(t.pairs)), [span.TypeOther + 1]uint32{}
		for _, id := range k.kept {
			v := &b.used[id]
			if v.number = uint32(len(t.pairs)) + 1; v.opaque {
				others[v.typ] = v.number
			}
			t.pairs, c.words = append(t.pairs, nil), append(c.words, v.word) // a writer needs only their number
		}
		for _, id := range k.values {
			if v := &b.used[id]; v.number == 0 {
				v.number = others[v.typ]
			}
		}
		key := tableKey{first, uint32(len(t.pairs)), k.column, !k.resource && k.digested < k.opaque}
		if k.column == bundles {
			k.column = t.addColumn(&key)
			t.columns[k.column].specific = k.specific()
		}
		t.keys = append(t.keys, key)
		first *= uint32(bit(k.column >= bundles))
		for _, at := range k.values {
			if v := &b.used[at]; int(v.id) < len(b.cards) { // or else it is a new placeholder
				b.cards[v.id] = card{uint32(k.column), v.number - first}
			}
		}
		for _, id := range k.rare { // which are all of one type
			b.cards[id] = card{uint32(k.column), others[bits.TrailingZeros8(k.types)] - first}
		}
	}
	for _, s := range b.found {
		for _, id := range s.ids {
			s.pairs = append(s.pairs, b.used[id].number-1)
		}
		slices.Sort(s.pairs)
		t.causes, b.causal = append(t.causes, s.cause), b.causal|1<<s.key.column
	}
}

// addColumn gives a key a column of its own.
func (t *Table) addColumn(k *tableKey) int {
	col, pairs := column{values: make([][]uint32, 1, k.end-k.first+1)}, make([]uint32, k.end-k.first)
	for i := range pairs {
		pairs[i] = k.first + uint32(i)
		col.values = append(col.values, pairs[i:i+1:i+1])
	}
	k.column, t.columns = len(t.columns), append(t.columns, col)
	return k.column
}

// trim returns the values that a key keeps, with a placeholder for the others of each type, in the order of their words.
func (b *builder) trim(k *key, c *Counted) (kept []uint32) {
	var named []uint32
	var others [span.TypeOther + 1]bool
	for _, id := range k.values {
		if v := &b.used[id]; v.opaque {
			others[v.typ] = true
		} else {
			named = append(named, id)
		}
	}
	if len(k.rare) > 0 {
		others[bits.TrailingZeros8(k.types)] = true
	}
	b.rank(k, named)
	n, lost := b.keeps(k, named, b.policy), k.rareUses
	for i, id := range named {
		if v := &b.used[id]; i < n || v.chosen {
			kept = append(kept, id)
		} else {
			others[v.typ], lost = true, lost+v.uses
		}
	}
	b.price(k, named)
	c.Trimmed += lost + k.opaque
	b.lostValues = b.lostValues || k.gated() && (100*lost > k.uses || 100*k.opaque > k.uses && b.opaqueRecur(k))
	for typ, has := range others {
		if has {
			kept = append(kept, b.use(b.intern(appendWord(nil, &span.Pair{Key: k.name, Type: span.Type(typ), Opaque: true}), k.resource)))
		}
	}
	slices.SortFunc(kept, func(x, y uint32) int { return strings.Compare(b.used[x].word, b.used[y].word) })
	return kept
}

// rank puts a key's values in order, the most used first. Those that no policy would keep are left in any order.
func (b *builder) rank(k *key, named []uint32) {
	n := len(named)
	if !k.specific() && !k.gated() && !b.keepsMany(k) {
		least := leastOfID(k, policies[0])
		n = 0
		for i, at := range named {
			if float64(b.used[at].uses) >= least {
				named[i], named[n], n = named[n], at, n+1
			}
		}
	}
	slices.SortFunc(named[:n], func(x, y uint32) int {
		if v, w := &b.used[x], &b.used[y]; v.uses != w.uses {
			return cmp.Compare(w.uses, v.uses)
		}
		return cmp.Compare(b.used[x].hash, b.used[y].hash)
	})
}

// price adds what a key would take at each rung.
func (b *builder) price(k *key, named []uint32) {
	for rung, p := range policies {
		n := b.keeps(k, named, p)
		b.keptValues[rung] += n
		for _, id := range named[:n] {
			v := &b.used[id]
			b.entries[rung] += min(float64(v.groups), float64(v.uses)/2+0.5) * (1 - 0.9*float64(bit(k.resource || len(named) == 1)))
			size := len(v.word) - len(k.name) - 2
			b.wordBytes[rung] += 2 + 0.3*float64(min(size, 16)) + 0.5*float64(max(size-16, 0))
		}
		b.wordBytes[rung] += float64(len(k.name)) / 2
	}
}

// estimate scales the bytes that were encoded to the other rungs.
func (b *builder) estimate(c *Counted) {
	const perBlock, perRow = 24, 2
	bytes := float64(len(c.layout) + len(c.body))
	fixed := min(bytes, float64(perBlock+perRow*len(b.rows)+len(b.usedKeys)))
	for rung := range policies {
		c.same[rung] = b.keptValues[rung] == b.keptValues[0] && policies[rung].joint
		c.bytes[rung], c.wordBytes[rung] = fixed+(bytes-fixed)*(b.entries[rung]+1)/(b.entries[0]+1), b.wordBytes[rung]
	}
}
