package attrs

import (
	"cmp"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// builder turns a sum, all of whose rows are counted, into the table of rung 0.
type builder struct {
	*sum
	*scratch
	t       *Table
	classOf []uint32 // by bundle
	// The rows of grids.
	valuesOf, cellsOf, cellsOfBundle []grid
	total                            []uint64   // by the sum's value
	places                           []place    // by the sum's value
	sources                          [][]uint32 // by key and untrimmed value: the sum's value
	sumKeys                          []uint32   // by key: the sum's
	tail                             uint32     // the first bucket of the slowest 5%
}

// scratch is the memory that one build leaves to the next.
type scratch struct {
	byClass     grid      // class, the sum's value
	classCells  grid      // class, cell
	valueSums   []cellSum // by the sum's value
	piles       [][]card  // by key: the cards of the untrimmed table
	joint       []uint16  // zeros, for gain
	numbers     []uint32  // 0, 1, 2...
	allSuspects []suspect
	weights     []weight
	columns     []uint32
	choices     choices
}

// place is where one of the sum's values is in the table, before trimming. A
// resource's member has its number in place of a key. The value is absent if it has no place.
type place struct {
	key   int32
	value uint32
}

// build returns the table at rung 0. index is for Merger.Add.
func build(s *sum, room *scratch, index func(op uint64) int) *Table {
	b := &builder{sum: s, scratch: room, t: &Table{lost: s.lost}, places: make([]place, len(s.values))}
	if len(s.bundles) == 0 {
		return b.t
	}
	b.addClasses(index)
	b.addDomains()
	b.addPiles()
	for k := range b.t.keys {
		b.t.keys[k].judge(b.t.classes, &s.keys[b.sumKeys[k]])
	}
	b.findCauses()
	untrimmed := b.t
	trimmed, renumbered := untrimmed.trim(&policies[0])
	b.t = trimmed
	for k := range b.t.keys { // pool gives each key cards of its own, in place of the scratch
		bound := b.t.boundValues(&b.t.keys[k])
		b.t.pool(&b.t.keys[k], func(k *key, p pile, all []uint32, total uint32) bool {
			return bound[p[0].value] || k.paysForOwnPile(p, all, total)
		})
		b.setQuotas(k, untrimmed)
	}
	b.findRules(renumbered)
	return b.t
}

// addClasses gives the table its classes, and adds up the grids of their bundles.
func (b *builder) addClasses(index func(op uint64) int) {
	ids := make([]classID, len(b.bundles))
	for i, bundle := range b.bundles {
		ids[i] = classID{int32(index(bundle.op)), int32(bundle.status)}
	}
	order := upTo(len(ids))
	slices.SortFunc(order, func(x, y uint32) int { return ids[x].compare(ids[y]) })
	b.classOf, b.byClass, b.classCells = make([]uint32, len(ids)), b.byClass[:0], b.classCells[:0]
	valuesOfBundle := b.byBundle.split(len(ids))
	b.cellsOfBundle = b.bundleCells.split(len(ids))
	for i, id := range order {
		if i == 0 || ids[id] != ids[order[i-1]] {
			b.t.classes = append(b.t.classes, class{classID: ids[id]})
		}
		c, bundle := uint32(len(b.t.classes)-1), &b.bundles[id]
		b.classOf[id] = c
		b.t.classes[c].count += bundle.count
		for _, v := range b.list(bundle.steady) {
			b.byClass = append(b.byClass, tally{c, v, bundle.count})
		}
		for _, t := range valuesOfBundle[id] {
			b.byClass = append(b.byClass, tally{c, t.column, t.n})
		}
		for _, t := range b.cellsOfBundle[id] {
			b.classCells = append(b.classCells, tally{c, t.column, t.n})
		}
	}
	b.classCells = b.settle(b.classCells, len(b.t.classes), numCells, nil)
	b.valuesOf, b.cellsOf = b.byClass.split(len(b.t.classes)), b.classCells.split(len(b.t.classes))
}

// usedValues returns the values of each of the sum's keys that some span has, and the keys that have any.
func (b *builder) usedValues() (values [][]uint32, keys []uint32) {
	b.total, values = b.totals(nil), make([][]uint32, len(b.keys))
	for id, v := range b.values {
		if b.total[id] > 0 && !v.pruned {
			values[v.key] = append(values[v.key], uint32(id))
		}
	}
	for id := resourceKey + 1; id < len(values); id++ {
		if len(values[id]) > 0 {
			keys = append(keys, uint32(id))
			b.t.lost.values = b.t.lost.values || b.lostAtIntake(&b.keys[id], values[id])
		}
	}
	slices.SortStableFunc(keys, func(x, y uint32) int { return strings.Compare(b.keys[x].name, b.keys[y].name) })
	return values, keys
}

// lostAtIntake reports whether intake made so many of a key's few values opaque that
// the gate is missed. A key whose values do not recur is an identifier, even in a
// window with few traces. The margins allow for the error of the sketch, and for
// values that are opaque in some spans and named in others.
func (b *builder) lostAtIntake(k *sumKey, values []uint32) bool {
	other := slices.IndexFunc(values, func(v uint32) bool { return b.values[v].other })
	if other < 0 || k.many || k.member {
		return false
	}
	var uses uint64
	for _, v := range values {
		uses += b.total[v]
	}
	named, opaque := uint64(len(values)-1), uint64(k.remainder.estimate())
	few := named <= gatedValues && opaque <= gatedValues*3/2
	return few && b.recur(max(named, opaque), uses) && float64(b.total[values[other]]) > gatedLoss*float64(uses)
}

// addDomains gives the table its members, resources and keys, without piles.
func (b *builder) addDomains() {
	values, keys := b.usedValues()
	b.t.keys = []key{resourceKey: {}}
	b.sources = [][]uint32{resourceKey: nil}
	b.sumKeys = []uint32{resourceKey: resourceKey}
	for _, id := range keys {
		switch sk := &b.keys[id]; {
		case sk.member:
			d, _ := b.domain(sk, values[id], len(b.t.members))
			b.t.members = append(b.t.members, d)
		case sk.name == span.KeyEventName:
			b.addEventKeys(id, values[id])
		default:
			b.addKey(id, values[id])
		}
	}
	b.sources[resourceKey] = append([]uint32{nothing}, values[resourceKey]...)
	b.t.keys[resourceKey].size = len(b.sources[resourceKey])
	for v, id := range b.sources[resourceKey] {
		members := make([]uint32, len(b.t.members))
		if v != absent {
			b.places[id] = place{resourceKey, uint32(v)}
			for _, m := range b.list(b.values[id].members) {
				if p := b.places[m]; p.value != absent {
					members[p.key] = p.value
				}
			}
		}
		b.t.resources = append(b.t.resources, members)
	}
}

// addEventKeys makes each frequent event name a key of its own, since a span may have several.
func (b *builder) addEventKeys(id uint32, values []uint32) {
	slices.SortStableFunc(values, func(x, y uint32) int {
		return cmp.Or(bit(b.values[x].other)-bit(b.values[y].other), cmp.Compare(b.total[y], b.total[x]))
	})
	n := min(len(values), gatedValues+1)
	if len(values) > n { // the last key takes the rest, as its remainder
		b.values[values[n-1]].other = true
	}
	for i := range n {
		b.addKey(id, values[i:i+1])
	}
	b.t.keys[len(b.t.keys)-1].distinct += uint32(len(values) - n)
	for _, v := range values[n:] {
		b.places[v] = b.places[values[n-1]]
	}
}

func (b *builder) addKey(id uint32, values []uint32) {
	d, sources := b.domain(&b.keys[id], values, len(b.t.keys))
	b.t.keys = append(b.t.keys, key{domain: d, size: len(d.words)})
	b.sources = append(b.sources, sources)
	b.sumKeys = append(b.sumKeys, id)
}

// domain numbers some of a key's values, and returns which each number stands for.
func (b *builder) domain(sk *sumKey, values []uint32, number int) (domain, []uint32) {
	type named struct {
		word string
		id   uint32
	}
	all := make([]named, len(values))
	d := domain{name: strings.Clone(sk.name), words: []string{absent: ""}}
	for i, id := range values {
		v := &b.values[id]
		all[i] = named{makeWord(sk.name, v.typ, v.other, v.text), id}
		if v.other {
			d.distinct = uint32(max(1, min(uint64(sk.remainder.estimate()), b.total[id])))
		}
	}
	slices.SortFunc(all, func(x, y named) int { return strings.Compare(x.word, y.word) })
	sources := []uint32{absent: nothing}
	for _, n := range all {
		b.places[n.id] = place{int32(number), uint32(len(d.words))}
		d.words = append(d.words, n.word)
		sources = append(sources, n.id)
	}
	return d, sources
}

// placeOf returns where one of the sum's values is, unless it is a member or has no place.
func (b *builder) placeOf(value uint32) (place, bool) {
	p := b.places[value]
	return p, p.value != absent && !b.keys[b.values[value].key].member
}

// addPiles gives every class its own pile of every key.
func (b *builder) addPiles() {
	for k := range b.t.keys {
		if k == len(b.piles) {
			b.piles = append(b.piles, nil)
		}
		b.t.keys[k].resetPiles(b.piles[k][:0], len(b.t.classes))
	}
	for c := range b.t.classes {
		for _, t := range b.valuesOf[c] {
			if p, ok := b.placeOf(t.column); ok {
				key := &b.t.keys[p.key]
				key.cards = append(key.cards, card{p.value, t.n})
			}
		}
		for k := range b.t.keys {
			key := &b.t.keys[k]
			if rest := capAt(key.cards[key.start[c]:], b.t.classes[c].count); rest > 0 {
				key.cards = append(key.cards, card{absent, rest})
			}
			key.settlePile()
		}
	}
	for k := range b.t.keys {
		b.piles[k] = b.t.keys[k].cards
	}
}

// capAt makes cards add up to at most count, and returns how many spans have
// none. They add up to more only if spans repeat a key.
func capAt(cards []card, count uint32) uint32 {
	for i := range cards {
		cards[i].n = min(cards[i].n, count)
		count -= cards[i].n
	}
	return count
}
