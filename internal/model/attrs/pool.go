package attrs

import (
	"math"
	"slices"
)

// other returns the remainder's value, or absent if there is none.
func (d *domain) other() uint32 {
	if last := len(d.words) - 1; last > absent && isOther(d.words[last]) {
		return uint32(last)
	}
	return absent
}

func (p pile) lacksKey() bool { return len(p) == 1 && p[0].value == absent }

// judge decides whether a key goes with the operation, and whether it follows
// the ancestors. Every class must have its own pile.
func (k *key) judge(classes []class, sk *sumKey) {
	counts, other := k.counts(), k.other()
	var present, chance float64
	for _, n := range counts[1:] {
		present += float64(n)
	}
	for _, n := range counts[1:] {
		chance += float64(n) / present * float64(n) / present
	}

	// How likely two spans are to have one value: of one class, and of two.
	var within, across, judged float64
	for c, class := range classes {
		p := k.own(c)
		if p[0].value == absent {
			p = p[1:]
		}
		n := float64(p.total())
		if n < 2 || class.count < 2 {
			continue
		}
		judged++
		for _, card := range p {
			if m := float64(card.n); card.value != other {
				within += m * (m - 1) / (n * (n - 1))
				across += m / n * (float64(counts[card.value]) - m) / max(present-n, 1)
			}
		}
	}
	determined := within >= 0.9*judged

	for place, asked := range sk.asked {
		agreed := float64(sk.followed[place]) / float64(max(asked, 1))
		switch beyondChance := (agreed - chance) / (1 - chance + 1e-9); {
		case agreed == 1 && present <= 64: // too few spans to tell chance from inheritance
			k.follow[place] = always
		case determined && present > 64 || asked == 0:
		case beyondChance > 0.25 && (agreed == 1 || surprise(float64(asked)*(agreed-chance), float64(asked)*chance*(1-chance), 1) > 3):
			k.follow[place] = uint8(math.Round(always * min(beyondChance, 1)))
		}
	}
	// The spans of one trace share a value that is followed, which would pass for a tie to the operation.
	k.specific = determined || !k.follows() && (within > 2*across+0.02*judged || judged-within < (judged-across)/2)
}

func (k *key) follows() bool { return k.follow != [2]uint8{} }

// boundValues returns the values that no class has beside another value. In a key
// that mixes such values with varying ones, they belong to their operations.
func (t *Table) boundValues(k *key) []bool {
	bound := slices.Repeat([]bool{!k.follows()}, k.size)
	bound[k.other()] = false
	for c := range t.classes {
		if p := k.own(c); len(p) > 1 {
			for _, card := range p {
				bound[card.value] = false
			}
		}
	}
	return bound
}

// paysForOwnPile reports whether a class's pile differs from all of its status
// by more than it costs to store.
func (k *key) paysForOwnPile(p pile, all []uint32, total uint32) bool {
	if k.specific {
		return true
	}
	n := float64(p.total())
	cost := 4*float64(len(p)) + 2
	if k.follows() {
		cost *= 10
	}
	if n*math.Log(float64(total)/n) < cost { // the most that it can gain
		return false
	}
	var gain float64
	for _, c := range p {
		gain += float64(c.n) * math.Log(float64(c.n)/n*float64(total)/float64(all[c.value]))
	}
	return gain > cost && gain > 0.005*n
}

// pool moves into the shared piles the own piles that keep does not accept. It
// is given the counts and the total of all piles of the same status.
func (t *Table) pool(k *key, keep func(k *key, p pile, all []uint32, total uint32) bool) {
	var all [2][]uint32
	var total [2]uint32
	for status := range all {
		all[status] = make([]uint32, k.size)
	}
	for c, class := range t.classes {
		if p := k.own(c); !p.lacksKey() {
			for _, card := range p {
				all[class.status][card.value] += card.n
				total[class.status] += card.n
			}
		}
	}
	old := *k
	k.resetPiles(nil, len(t.classes))
	shared := [2][]uint32{make([]uint32, k.size), make([]uint32, k.size)}
	for c, class := range t.classes {
		p := old.own(c)
		if len(p) > 0 && !p.lacksKey() && !keep(k, p, all[class.status], total[class.status]) {
			for _, card := range p {
				shared[class.status][card.value] += card.n
			}
			p = nil
		}
		k.start = append(k.start, k.start[c]+int32(len(p)))
	}
	k.cards = make([]card, k.start[len(t.classes)])
	for c := range t.classes {
		copy(k.own(c), old.own(c))
	}
	for status, counts := range shared {
		cards := slices.Clone(old.shared[status])
		for v, n := range counts {
			if n > 0 {
				cards = append(cards, card{uint32(v), n})
			}
		}
		k.shared[status] = settle(cards)
	}
}
