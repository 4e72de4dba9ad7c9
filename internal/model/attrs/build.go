package attrs

import (
	"cmp"
	"slices"
	"strings"

	"tracefold/internal/span"
)

// builder turns a sum into the table of rung 0.
type builder struct {
	*sum
	*scratch
	t          *Table
	classOf    []int32   // by the sum's class: the table's
	order      []int32   // by the table's class: the sum's
	count      []uint64  // by the sum's value
	places     []place   // by the sum's value
	sources    [][]int32 // by key and untrimmed value: the sum's value
	sumKeys    []int32   // by key: the sum's
	classCells [][]tally // by the table's class, once asked for
	tail       uint64    // the first bucket of the slowest 5%
}

// scratch is the memory that one build leaves to the next.
type scratch struct {
	byClass     []entry
	piles       [][]card // by key: the cards of the untrimmed table
	joint       []uint16 // zeros, for choices.gain
	numbers     []uint32 // 0, 1, 2...
	allSuspects []suspect
	tallies     []tally
	columns     []uint32
	choices     choices
}

// place is where one of the sum's values is in the table, before trimming. A
// resource's member has its number in place of a key. The value is absent if it has no place.
type place struct {
	key   int32
	value uint32
}

// build returns the table at rung 0, and what was lost on the way to it.
func build(s *sum, room *scratch) (*Table, loss) {
	b := &builder{sum: s, scratch: room, t: &Table{}, count: make([]uint64, len(s.values)), places: make([]place, len(s.values))}
	if len(s.classes) == 0 {
		return b.t, loss{thinned: s.thinned}
	}
	b.sortClasses()
	b.addDomains()
	b.addPiles()
	for k := range b.t.keys {
		b.t.keys[k].judge(b.t.classes, &s.keys[b.sumKeys[k]])
	}
	b.findCauses()
	untrimmed := b.t
	trimmed, renumbered, lost := untrimmed.trim(&policies[0])
	b.t = trimmed
	for k := range b.t.keys { // pool gives each key cards of its own, in place of the scratch
		bound := b.t.boundValues(&b.t.keys[k])
		b.t.pool(&b.t.keys[k], func(k *key, p pile, all []uint32, total uint32) bool {
			return bound[p[0].value] || k.paysForOwnPile(p, all, total)
		})
		b.setQuotas(k, untrimmed)
	}
	b.findRules(renumbered)
	lost.keys, lost.thinned = s.lostKeys, s.thinned
	return b.t, lost
}

func (b *builder) sortClasses() {
	b.order, b.classOf = make([]int32, len(b.classes)), make([]int32, len(b.classes))
	for i := range b.order {
		b.order[i] = int32(i)
	}
	slices.SortFunc(b.order, func(x, y int32) int { return b.classes[x].compare(b.classes[y].classID) })
	for c, id := range b.order {
		b.classOf[id] = int32(c)
		b.t.classes = append(b.t.classes, b.classes[id].class)
	}
}

// eachMember calls fn with the members of one of the sum's resources.
func (s *sum) eachMember(resource int32, fn func(value int32)) {
	for text := s.values[resource].text; len(text) >= 4; text = text[4:] {
		fn(int32(text[0]) | int32(text[1])<<8 | int32(text[2])<<16 | int32(text[3])<<24)
	}
}

// usedValues returns the values of each of the sum's keys that some span has,
// and the keys that are kept.
func (b *builder) usedValues() (values [][]int32, keys []int32) {
	for _, e := range b.entries {
		b.count[e.value] += uint64(e.n)
	}
	for id, v := range b.values {
		if v.key == resourceKey {
			b.eachMember(int32(id), func(m int32) { b.count[m] += b.count[id] })
		}
	}
	values = make([][]int32, len(b.keys))
	total := make([]uint64, len(b.keys))
	for id, v := range b.values {
		if b.count[id] > 0 {
			values[v.key] = append(values[v.key], int32(id))
			total[v.key] += b.count[id]
		}
	}
	for id := range b.keys {
		if id != resourceKey && total[id] > 0 {
			keys = append(keys, int32(id))
		}
	}
	if len(keys) >= maxKeys {
		slices.SortStableFunc(keys, func(x, y int32) int { return cmp.Compare(total[y], total[x]) })
		keys, b.lostKeys = keys[:maxKeys-1], true
	}
	slices.SortStableFunc(keys, func(x, y int32) int { return strings.Compare(b.keys[x].name, b.keys[y].name) })
	return values, keys
}

// addDomains gives the table its members, resources and keys, without piles.
func (b *builder) addDomains() {
	values, keys := b.usedValues()
	b.t.keys, b.sources, b.sumKeys = []key{resourceKey: {}}, [][]int32{resourceKey: nil}, []int32{resourceKey: resourceKey}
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
	b.sources[resourceKey] = append([]int32{-1}, values[resourceKey]...)
	b.t.keys[resourceKey].size = len(b.sources[resourceKey])
	for v, id := range b.sources[resourceKey] {
		members := make([]uint32, len(b.t.members))
		if v != absent {
			b.places[id] = place{resourceKey, uint32(v)}
			b.eachMember(id, func(m int32) {
				if p := b.places[m]; p.value != absent {
					members[p.key] = p.value
				}
			})
		}
		b.t.resources = append(b.t.resources, members)
	}
}

// addEventKeys makes each frequent event name a key of its own, since a span may have several.
func (b *builder) addEventKeys(id int32, values []int32) {
	other := b.keys[id].other
	names := slices.DeleteFunc(values, func(v int32) bool { return v == other })
	slices.SortStableFunc(names, func(x, y int32) int { return cmp.Compare(b.count[y], b.count[x]) })
	n := min(len(names), gatedValues)
	for i := range n {
		b.addKey(id, names[i:i+1])
	}
	if len(names) > n || b.count[other] > 0 {
		b.addKey(id, []int32{other})
		b.t.keys[len(b.t.keys)-1].distinct += uint32(len(names) - n)
		for _, v := range names[n:] {
			b.places[v] = b.places[other]
		}
	}
}

func (b *builder) addKey(id int32, values []int32) {
	d, sources := b.domain(&b.keys[id], values, len(b.t.keys))
	b.t.keys = append(b.t.keys, key{domain: d, size: len(d.words)})
	b.sources, b.sumKeys = append(b.sources, sources), append(b.sumKeys, id)
}

// domain numbers some of a key's values, and returns which each number stands for.
func (b *builder) domain(sk *sumKey, values []int32, number int) (domain, []int32) {
	type named struct {
		word string
		id   int32
	}
	all := make([]named, len(values))
	d := domain{name: strings.Clone(sk.name), words: []string{absent: ""}}
	for i, id := range values {
		v := &b.values[id]
		all[i] = named{makeWord(sk.name, v.typ, v.other, v.text), id}
		if v.other {
			d.distinct = uint32(max(1, min(uint64(sk.remainder.estimate()), b.count[id])))
		}
	}
	slices.SortFunc(all, func(x, y named) int { return strings.Compare(x.word, y.word) })
	sources := []int32{absent: -1}
	for _, n := range all {
		b.places[n.id] = place{int32(number), uint32(len(d.words))}
		d.words, sources = append(d.words, n.word), append(sources, n.id)
	}
	return d, sources
}

// placeOf returns where one of the sum's values is, unless it is a member or has no place.
func (b *builder) placeOf(value int32) (place, bool) {
	p := b.places[value]
	return p, p.value != absent && !b.keys[b.values[value].key].member
}

// addPiles gives every class its own pile of every key.
func (b *builder) addPiles() {
	byClass := make([][]entry, len(b.classes))
	sizes := make([]int32, len(b.classes))
	for _, e := range b.entries {
		sizes[e.class]++
	}
	b.byClass = slices.Grow(b.byClass[:0], len(b.entries))
	room := b.byClass[:len(b.entries)]
	for id, n := range sizes {
		byClass[id], room = room[:0:n], room[n:]
	}
	for _, e := range b.entries {
		byClass[e.class] = append(byClass[e.class], e)
	}
	for k := range b.t.keys {
		if k == len(b.piles) {
			b.piles = append(b.piles, nil)
		}
		b.t.keys[k].resetPiles(b.piles[k][:0], len(b.classes))
	}
	total := make([]uint32, len(b.values))
	for c, id := range b.order {
		for _, e := range byClass[id] {
			total[e.value] += e.n
		}
		for _, e := range byClass[id] {
			if p, ok := b.placeOf(e.value); ok && total[e.value] > 0 {
				key := &b.t.keys[p.key]
				key.cards = append(key.cards, card{p.value, total[e.value]})
			}
			total[e.value] = 0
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
