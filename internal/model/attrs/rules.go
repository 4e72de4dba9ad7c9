package attrs

import (
	"cmp"
	"math"
	"slices"
)

const (
	// maxRuleKeys is how many keys of a service are tried against each other.
	maxRuleKeys = 24
	// maxRulePairs bounds the pairs of values that two keys with rules can make.
	maxRulePairs = 1 << 18
	// leastGain is what rules must tell about a span's value, in nats.
	leastGain = 0.1
)

// varies reports whether the class does not always settle a key's value.
func (k *key) varies() bool {
	for c := range len(k.start) - 1 {
		if len(k.own(c)) > 1 {
			return true
		}
	}
	return len(k.shared[0]) > 1 || len(k.shared[1]) > 1
}

// column is one key's values in the sampled spans.
type column struct {
	key    *key
	values []uint32
	rows   []int32   // those whose pile leaves a choice
	chance []float32 // for each of those: the share of its value in its pile
}

// findRules sorts the keys into the order of dealing, and gives each the earlier
// key that best predicts it, if one is worth its bytes.
func (b *builder) findRules(numbers [][]uint32) {
	priority := make([]int, len(b.t.keys))
	order := make([]int, len(b.t.keys))
	for k := range b.t.keys {
		order[k] = k
		if key := &b.t.keys[k]; key.varies() {
			// Rules lead best from many values to few, and a key that the trace decides cannot wait for one that it does not.
			priority[k] = key.size
			if key.follows() {
				priority[k] += 1 << 24
			}
		}
	}
	slices.SortStableFunc(order[resourceKey+1:], func(x, y int) int { return cmp.Compare(priority[y], priority[x]) })
	keys := make([]key, len(order))
	columns := make([]*column, len(order)) // by the keys' former places
	var tried []*column
	for at, k := range order {
		keys[at] = b.t.keys[k]
		if (k == resourceKey || priority[k] > 0) && at < maxRuleKeys {
			columns[k] = &column{key: &keys[at], values: make([]uint32, b.nRows)}
			tried = append(tried, columns[k])
		}
	}
	b.t.keys = keys
	if len(tried) < 2 {
		return
	}
	classes := make([]int32, b.nRows)
	for row, rest := 0, b.rows; len(rest) > 0; row, rest = row+1, rest[2+rest[1]:] {
		classes[row] = b.classOf[rest[0]]
		for _, id := range rest[2 : 2+rest[1]] {
			if p, ok := b.placeOf(id); ok && columns[p.key] != nil {
				columns[p.key].values[row] = numbers[p.key][p.value]
			}
		}
	}
	for at := 1; at < len(tried); at++ {
		tried[at].setChances(b.t, classes)
		b.chooseGiven(tried[at], tried[:at])
	}
}

func (c *column) setChances(t *Table, classes []int32) {
	shared := [2]uint32{c.key.shared[0].total(), c.key.shared[1].total()}
	for row, class := range classes {
		p, total := c.key.own(int(class)), t.classes[class].count
		if status := t.classes[class].status; len(p) == 0 {
			p, total = c.key.shared[status], shared[status]
		}
		if at := p.find(c.values[row]); at >= 0 && len(p) > 1 {
			c.rows, c.chance = append(c.rows, int32(row)), append(c.chance, float32(p[at].n)/float32(total))
		}
	}
}

func (b *builder) chooseGiven(c *column, earlier []*column) {
	best, bestGain := -1, leastGain*float64(len(c.rows))
	for at, from := range earlier {
		size := from.key.size * c.key.size
		if size > maxRulePairs || len(c.rows) < 4 {
			continue
		}
		if len(b.joint) < size+from.key.size {
			b.joint = make([]uint16, 2*(size+from.key.size))
		}
		gain, pairs, sources := c.gain(from, b.joint[:size], b.joint[size:])
		// Rules replace following only where they are a function of a key that follows too.
		if c.key.follows() && (!from.key.follows() || 20*pairs > 21*sources) {
			continue
		}
		if gain > bestGain && gain > 8 && gain*float64(b.spans)/float64(b.nRows) > 2*float64(pairs) {
			best, bestGain = at, gain
		}
	}
	if best < 0 {
		return
	}
	from := earlier[best]
	c.key.given, c.key.follow, c.key.rules = best, [2]uint8{}, make([]pile, from.key.size)
	for _, row := range c.rows {
		c.key.rules[from.values[row]] = append(c.key.rules[from.values[row]], card{c.values[row], 1})
	}
	for v, p := range c.key.rules {
		if c.key.rules[v] = slices.Clone(settle(p)); len(c.key.rules[v]) == 1 {
			c.key.rules[v][0].n = 1
		}
	}
}

// gain is how much better than the piles alone another key predicts c, in nats,
// with each row predicted from all the others. It also counts the distinct pairs
// and values of that key. joint and single must be zero, and are left so.
func (c *column) gain(from *column, joint, single []uint16) (gain float64, pairs, sources int) {
	size := uint32(c.key.size)
	for _, row := range c.rows {
		joint[from.values[row]*size+c.values[row]]++
		single[from.values[row]]++
	}
	product := 1.0
	for i, row := range c.rows {
		a, chance := from.values[row], float64(c.chance[i])
		product *= (float64(joint[a*size+c.values[row]]-1) + chance) / (float64(single[a]) * chance)
		if i%16 == 15 {
			gain, product = gain+math.Log(product), 1
		}
	}
	for _, row := range c.rows {
		a := from.values[row]
		pairs += int(min(joint[a*size+c.values[row]], 1))
		sources += int(min(single[a], 1))
		joint[a*size+c.values[row]], single[a] = 0, 0
	}
	return gain + math.Log(product), pairs, sources
}
