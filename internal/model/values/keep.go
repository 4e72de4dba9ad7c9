package values

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"

	"tracefold/internal/model/shared"
	"tracefold/internal/span"
)

// policy says what a level keeps. It always keeps a cause's value.
type policy struct {
	many     int     // how many values a key with more than gatedValues keeps, whatever their shares
	share    float64 // the share of its key at which a value is kept anyway
	tail     float64 // the share that a key with up to gatedValues values may lose
	specific bool    // all values are kept of a key that goes with the row
	joint    bool    // combinations, callers and causes are kept
}

// policies has one entry for each level but the last.
var policies = [Levels - 1]policy{
	{many: 4096, share: 0.0025, specific: true, joint: true},
	{share: 0.01, specific: true, joint: true},
	{share: 0.02, tail: 1, joint: true},
	{share: 0.25, tail: 1},
}

// distinct is the number of a key's values, but counts few of those that intake made opaque.
func (k *key) distinct() int { return len(k.values) + len(k.rare) - k.opaqueValues + len(k.digests) }

// gated reports whether a key surely has no more than gatedValues values.
func (k *key) gated() bool { return k.distinct() <= gatedValues && (k.opaque == 0 || k.sampled > 0) }

// recurs reports whether a key's values come in several traces each, as those of an id do not.
func (b *builder) recurs(k *key) bool {
	return b.often(k.uses-k.opaque+k.sampled, k.distinct())
}

// opaqueRecur is recurs for the values that intake left out. An id may be on every span of its trace, so uses are scaled to traces.
func (b *builder) opaqueRecur(k *key) bool {
	return b.often(min(k.sampled, k.opaque*b.traces/k.uses), len(k.digests))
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

// mostlyInTrees returns, if the service has more keys than columns, those whose values the trees have for most of their uses.
// Only a key with a column of its own can follow the trees, so those come first.
func (b *builder) mostlyInTrees() map[*key]bool {
	if len(b.usedKeys) <= maxColumns-bundles {
		return nil
	}
	uses, mostly := map[*key]uint64{}, map[*key]bool{}
	for i := range b.rows {
		for _, s := range b.rows[i].segments {
			for _, a := range s.attrs {
				if k := b.keys[a.key]; a.shared {
					uses[k] += uint64(s.spans)
					mostly[k] = 2*uses[k] > k.uses
				}
			}
		}
	}
	return mostly
}

// number decides which values are kept, and gives the table its keys, pairs and columns.
func (b *builder) number(c *Counted) {
	inTrees := b.mostlyInTrees()
	slices.SortFunc(b.usedKeys, func(x, y *key) int {
		return cmp.Or(bit(inTrees[y])-bit(inTrees[x]), cmp.Compare(y.uses, x.uses), strings.Compare(x.name, y.name), bit(x.resource)-bit(y.resource))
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
	// Shared keys come first, so that their counts can be derived. Then a key with more values does, since it may decide one with fewer.
	slices.SortFunc(b.usedKeys, func(x, y *key) int {
		return cmp.Or(x.column-y.column, bit(y.shared)-bit(x.shared), bit(x.column == bundles)*(len(y.kept)-len(x.kept)), len(x.name)-len(y.name), strings.Compare(x.name, y.name))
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
			if v.number = uint32(len(t.pairs)) + 1; v.remainder {
				others[v.typ] = v.number
			}
			t.pairs, c.words = append(t.pairs, nil), append(c.words, strings.Clone(v.word)) // a writer needs only their number
		}
		for _, id := range k.values {
			if v := &b.used[id]; v.number == 0 {
				v.number = others[v.typ]
			}
		}
		key := tableKey{first, uint32(len(t.pairs)), k.column, k.lumped < k.remaining}
		if k.column == bundles {
			k.column = t.addColumn(&key)
			t.columns[k.column].specific, t.columns[k.column].doubtful = k.specific(), b.doubtful[shared.KeyOf(k.hash)]
		}
		t.keys = append(t.keys, key)
		first *= uint32(bit(k.column >= bundles))
		for _, at := range k.values {
			if v := &b.used[at]; int(v.id) < len(b.tuples) { // or else it is a new placeholder
				b.tuples[v.id] = tuple{uint32(k.column), v.number - first}
			}
		}
		for _, id := range k.rare { // which are all of one type
			b.tuples[id] = tuple{uint32(k.column), others[bits.TrailingZeros8(k.types)] - first}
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
		if v := &b.used[id]; v.remainder {
			others[v.typ] = true
		} else {
			named = append(named, id)
		}
	}
	if len(k.rare) > 0 {
		others[bits.TrailingZeros8(k.types)] = true
	}
	b.rank(k, named)
	n, lost, lostText := b.keeps(k, named, b.policy), k.rareUses, k.rareUses+k.opaque
	for i, id := range named {
		if v := &b.used[id]; i < n || v.chosen {
			kept = append(kept, id)
		} else {
			others[v.typ], lost, lostText = true, lost+v.uses, lostText+v.uses*uint64(bit(!v.opaque))
		}
	}
	b.price(k, named)
	c.Trimmed += lostText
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

// price adds what a key would take at each level.
func (b *builder) price(k *key, named []uint32) {
	for level, p := range policies {
		n := b.keeps(k, named, p)
		b.keptValues[level] += n
		for _, id := range named[:n] {
			v := &b.used[id]
			b.entries[level] += min(float64(v.groups), float64(v.uses)/2+0.5) * (1 - 0.9*float64(bit(k.resource || len(named) == 1)))
			size := len(v.word) - len(k.name) - 2
			b.wordBytes[level] += 2 + 0.3*float64(min(size, 16)) + 0.5*float64(max(size-16, 0))
		}
		b.wordBytes[level] += float64(len(k.name)) / 2
	}
}

// estimate scales the bytes that were encoded to the other levels.
func (b *builder) estimate(c *Counted) {
	const perBlock, perRow = 24, 2
	bytes := float64(len(c.layout) + len(c.derived) + len(c.body))
	fixed := min(bytes, float64(perBlock+perRow*len(b.rows)+len(b.usedKeys)))
	for level := range policies {
		c.same[level] = b.keptValues[level] == b.keptValues[0] && policies[level].joint
		c.bytes[level], c.wordBytes[level] = fixed+(bytes-fixed)*(b.entries[level]+1)/(b.entries[0]+1), b.wordBytes[level]
	}
}
