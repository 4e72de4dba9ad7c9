package attrs

import (
	"cmp"
	"slices"
)

// policy says which values a rung keeps. A cause is always kept.
type policy struct {
	share     float64 // the least share of a value, among the spans that have its key
	tail      float64 // the share that a key with up to gatedValues values may lose
	specific  bool    // a value is kept if it is a quarter of the spans of a class that it goes with
	resources int     // the most resources
}

// policies has one entry for each rung but the last.
var policies = [Rungs - 1]policy{
	{share: 0.0025, tail: 0, specific: true, resources: 4096},
	{share: 0.01, tail: 0.01, specific: true, resources: 4096},
	{share: 0.02, tail: 1, resources: 256},
	{share: 0.1, tail: 1, resources: 16},
}

// gatedLoss is the most that a key with up to gatedValues values loses unflagged
// at intake, and again by trimming.
const gatedLoss = 0.01

// loss is what a table lacks that a gate depends on.
type loss struct{ keys, thinned, values, causes, all bool }

func (l loss) names() (names []string) {
	for _, item := range []struct {
		lost bool
		name string
	}{
		{l.keys, "attribute keys"}, {l.thinned, "attribute counts"}, {l.values, "attribute values"},
		{l.causes, "attribute dependencies"}, {l.all, "attributes"},
	} {
		if item.lost {
			names = append(names, item.name)
		}
	}
	return names
}

// gated reports whether a key may have no more than gatedValues values. The
// margin allows for the error of the sketch.
func (d *domain) gated() bool {
	named := len(d.words) - 1
	if d.other() != absent {
		named--
	}
	return named+int(d.distinct)*2/3 <= gatedValues
}

// trim returns the domain without the values that p gives up, the new number of
// each value, and whether a gate is missed. It never gives up a spared value.
func (d *domain) trim(counts []uint32, spared []bool, p *policy) (domain, []uint32, bool) {
	other := d.other()
	var present float64
	var rare []uint32
	for _, n := range counts[1:] {
		present += float64(n)
	}
	gated := d.gated()
	for v := uint32(1); int(v) < len(counts); v++ {
		if v != other && !spared[v] && (float64(counts[v]) < p.share*present || counts[v] == 1 && !gated) {
			rare = append(rare, v)
		}
	}
	var lost float64
	if gated {
		slices.SortStableFunc(rare, func(x, y uint32) int { return cmp.Compare(counts[x], counts[y]) })
		for i, v := range rare {
			if lost+float64(counts[v]) > p.tail*present {
				rare = rare[:i]
				break
			}
			lost += float64(counts[v])
		}
		slices.Sort(rare)
	}

	out := domain{name: d.name, words: make([]string, 0, len(d.words)-len(rare)+1), distinct: d.distinct + uint32(len(rare))}
	number := make([]uint32, len(counts))
	left := rare
	for v, word := range d.words {
		if len(left) > 0 && left[0] == uint32(v) {
			left = left[1:]
			continue
		}
		number[v] = uint32(len(out.words))
		out.words = append(out.words, word)
	}
	if len(rare) > 0 && other == absent {
		out.words = append(out.words, otherWord(d.words[rare[0]]))
	}
	for _, v := range rare {
		number[v] = uint32(len(out.words) - 1)
	}
	return out, number, lost > gatedLoss*present
}

// trim returns a table without the values that p gives up, and the new number of
// each value of each key.
func (t *Table) trim(p *policy) (*Table, [][]uint32) {
	out := &Table{classes: t.classes, keys: slices.Clone(t.keys), lost: t.lost}
	numbers := make([][]uint32, len(t.keys))
	for k := range out.keys {
		key := &out.keys[k]
		key.causes = slices.Clone(key.causes)
		var missed bool
		if k == resourceKey {
			numbers[k], missed = out.trimResources(t, p)
			key.size = len(out.resources)
		} else {
			key.domain, numbers[k], missed = key.trim(key.counts(), t.spared(key, p), p)
			key.size = len(key.words)
			for i := range key.causes {
				key.causes[i].renumber(numbers[k])
			}
		}
		out.lost.values = out.lost.values || missed
		key.renumber(numbers[k], numbers[key.given], out.keys[key.given].size)
	}
	return out, numbers
}

func (c *cause) spare(spared []bool) {
	for _, v := range c.values {
		spared[v] = true
	}
}

func (c *cause) renumber(number []uint32) {
	c.values = slices.Clone(c.values)
	for i, v := range c.values {
		c.values[i] = number[v]
	}
}

func (t *Table) spared(k *key, p *policy) []bool {
	spared := make([]bool, k.size)
	for _, c := range k.causes {
		c.spare(spared)
	}
	if k.specific && p.specific {
		for c, class := range t.classes {
			for _, card := range k.own(c) {
				spared[card.value] = spared[card.value] || card.n >= (class.count+3)/4
			}
		}
	}
	return spared
}

// trimResources sets the members and resources of t from those of old. If too
// many resources are left, the member with the most values loses them, and so on.
func (t *Table) trimResources(old *Table, p *policy) (number []uint32, missed bool) {
	counts, causes := old.keys[resourceKey].counts(), t.keys[resourceKey].causes
	t.members = make([]domain, len(old.members))
	numbers := make([][]uint32, len(old.members))
	trimMember := func(m int, p *policy) {
		d := &old.members[m]
		spared := make([]bool, len(d.words))
		for _, c := range causes {
			if c.member == m {
				c.spare(spared)
			}
		}
		var lost bool
		t.members[m], numbers[m], lost = d.trim(old.memberCounts(m, len(d.words), counts), spared, p)
		missed = missed || lost
	}
	order := make([]int, len(old.members))
	for m := range old.members {
		trimMember(m, p)
		order[m] = m
	}
	slices.SortStableFunc(order, func(x, y int) int { return cmp.Compare(len(old.members[y].words), len(old.members[x].words)) })
	for t.resources, number = collapse(old.resources, numbers); len(t.resources) > p.resources && len(order) > 0; {
		step := 1 + len(order)/16
		for _, m := range order[:step] {
			trimMember(m, &policy{share: 2, tail: 1})
		}
		order = order[step:]
		t.resources, number = collapse(old.resources, numbers)
	}
	for i := range causes {
		causes[i].renumber(numbers[causes[i].member])
	}
	return number, missed
}

// collapse renumbers the members of resources, and returns the distinct results
// in order, and which of them each resource became. The first has no members.
func collapse(resources [][]uint32, numbers [][]uint32) (distinct [][]uint32, number []uint32) {
	all, order := make([][]uint32, len(resources)), make([]int, len(resources))
	room := make([]uint32, len(resources)*len(numbers))
	for v, members := range resources {
		all[v], room, order[v] = room[:len(members)], room[len(members):], v
		for m, value := range members {
			all[v][m] = numbers[m][value]
		}
	}
	slices.SortFunc(order, func(x, y int) int { return slices.Compare(all[x], all[y]) })
	number = make([]uint32, len(resources))
	for _, v := range order {
		if len(distinct) == 0 || !slices.Equal(distinct[len(distinct)-1], all[v]) {
			distinct = append(distinct, slices.Clone(all[v]))
		}
		number[v] = uint32(len(distinct) - 1)
	}
	return distinct, number
}

func appendRenumbered(dst []card, p pile, number []uint32) []card {
	for _, c := range p {
		dst = append(dst, card{number[c.value], c.n})
	}
	return dst
}

func unchanged(number []uint32) bool {
	for v, n := range number {
		if n != uint32(v) {
			return false
		}
	}
	return true
}

// renumber gives k new piles and rules, for new numbers of its values and of those of its given key.
func (k *key) renumber(number, givenNumber []uint32, givenSize int) {
	old := *k
	if old.rules != nil {
		k.rules = make([]pile, givenSize)
		for v, p := range old.rules {
			k.rules[givenNumber[v]] = appendRenumbered(k.rules[givenNumber[v]], p, number)
		}
		for v := range k.rules {
			k.rules[v] = settle(k.rules[v])
		}
	}
	if unchanged(number) {
		return
	}
	k.resetPiles(make([]card, 0, len(old.cards)), len(old.start)-1)
	for c := range len(old.start) - 1 {
		k.cards = appendRenumbered(k.cards, old.own(c), number)
		k.settlePile()
	}
	for status, p := range old.shared {
		k.shared[status] = settle(appendRenumbered(nil, p, number))
	}
}

// atRung returns what is left at a rung of a table that build made.
func (t *Table) atRung(rung int) *Table {
	if rung == 0 || len(t.keys) == 0 {
		return t
	}
	if rung == Rungs-1 {
		none := &Table{lost: t.lost}
		none.lost.all = len(t.keys) > 1 || len(t.members) > 0
		return none
	}
	if rung > FirstFlagged {
		t = &Table{
			classes:   t.classes,
			members:   t.members,
			resources: t.resources,
			keys:      slices.Clone(t.keys),
			lost:      t.lost,
		}
		for k := range t.keys {
			key := &t.keys[k]
			t.lost.causes = t.lost.causes || len(key.causes) > 0
			key.causes, key.rules, key.given = nil, nil, 0
		}
	}
	t, _ = t.trim(&policies[rung])
	for k := range t.keys {
		// Quotas hold only for the piles that they were counted on.
		if rung >= FirstFlagged && len(t.keys[k].causes) == 0 {
			t.pool(&t.keys[k], func(k *key, p pile, _ []uint32, _ uint32) bool {
				return rung == FirstFlagged && k.specific && len(p) == 1
			})
		}
	}
	return t
}
