package attrs

import (
	"cmp"
	"math"
	"slices"

	"tracefold/internal/base/reuse"
)

const (
	// maxRows is the most spans of a service in which rules are looked for.
	maxRows = 1024
	// screenRows is how many of them every pair of keys is tried on.
	screenRows = 192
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
}

// choices is the sampled spans whose pile leaves a choice of one key's value.
type choices []choice

type choice struct {
	row, value uint32
	chance     float32 // the share of the value in its pile
	pair       uint32  // while gain runs: its place in joint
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
	b.rows = b.sample(maxRows*2/3, nil)
	b.columns = reuse.Zeroed(b.columns, min(len(order), maxRuleKeys)*len(b.rows))
	for at, k := range order {
		keys[at] = b.t.keys[k]
		if (k == resourceKey || priority[k] > 0) && at < maxRuleKeys {
			columns[k] = &column{key: &keys[at], values: b.columns[at*len(b.rows):][:len(b.rows)]}
			tried = append(tried, columns[k])
		}
	}
	b.t.keys = keys
	if len(tried) < 2 {
		return
	}
	classes := make([]int32, len(b.rows))
	for i, r := range b.rows {
		classes[i] = int32(b.classOf[r.bundle])
		for _, values := range [][]uint32{b.list(b.bundles[r.bundle].steady), b.hits[r.from:r.to]} {
			for _, id := range values {
				if p, ok := b.placeOf(id); ok && columns[p.key] != nil {
					columns[p.key].values[i] = numbers[p.key][p.value]
				}
			}
		}
	}
	for at := 1; at < len(tried); at++ {
		b.choices = tried[at].appendChoices(b.choices[:0], b.t, classes)
		b.chooseGiven(tried[at], tried[:at])
	}
}

func (c *column) appendChoices(dst choices, t *Table, classes []int32) choices {
	shared := [2]uint32{c.key.shared[0].total(), c.key.shared[1].total()}
	for row, class := range classes {
		p, total := c.key.own(int(class)), t.classes[class].count
		if status := t.classes[class].status; len(p) == 0 {
			p, total = c.key.shared[status], shared[status]
		}
		if len(p) < 2 {
			continue
		}
		if at := p.find(c.values[row]); at >= 0 {
			dst = append(dst, choice{row: uint32(row), value: c.values[row], chance: float32(p[at].n) / float32(total)})
		}
	}
	return dst
}

// likeliest returns which of the earlier keys predicts some choices best, or -1 if none helps.
func (b *builder) likeliest(c *column, earlier []*column, some choices) int {
	best, bestGain := -1, 0.0
	for at, from := range earlier {
		// Rules replace following only where they are a function of a key that follows too.
		if from.key.size*c.key.size > maxRulePairs || c.key.follows() && !from.key.follows() {
			continue
		}
		gain, pairs, sources := b.gain(some, from, c)
		if gain > bestGain && (!c.key.follows() || isFunction(pairs, sources)) {
			best, bestGain = at, gain
		}
	}
	return best
}

func isFunction(pairs, sources int) bool { return 20*pairs <= 21*sources }

// chooseGiven tries the earlier keys on a few of the choices, and the best of them on all.
func (b *builder) chooseGiven(c *column, earlier []*column) {
	var room [screenRows]choice
	some := room[:0]
	for i := 0; i < len(b.choices); i += len(b.choices)/screenRows + 1 {
		some = append(some, b.choices[i])
	}
	best := b.likeliest(c, earlier, some)
	if best < 0 || len(b.choices) < 4 {
		return
	}
	gain, pairs, sources := b.gain(b.choices, earlier[best], c)
	if c.key.follows() && !isFunction(pairs, sources) || gain <= max(leastGain*float64(len(b.choices)), 8) ||
		gain*float64(b.spans)/float64(len(b.rows)) <= 2*float64(pairs) {
		return
	}
	from := earlier[best]
	c.key.given, c.key.follow, c.key.rules = best, [2]uint8{}, make([]pile, from.key.size)
	for _, ch := range b.choices {
		c.key.rules[from.values[ch.row]] = append(c.key.rules[from.values[ch.row]], card{ch.value, 1})
	}
	for v, p := range c.key.rules {
		if c.key.rules[v] = slices.Clone(settle(p)); len(c.key.rules[v]) == 1 {
			c.key.rules[v][0].n = 1
		}
	}
}

// gain is how much better than the piles alone the values of another key predict
// the choices of one, in nats, with each row predicted from all the others. It also
// counts the distinct pairs, and values of that other key.
func (b *builder) gain(all choices, given, of *column) (gain float64, pairs, sources int) {
	from, size := given.values, uint32(of.key.size)
	b.joint = reuse.Resize(b.joint, given.key.size*(of.key.size+1))
	single, joint := b.joint[:given.key.size], b.joint[given.key.size:]
	for i := range all {
		c := &all[i]
		c.pair = from[c.row]*size + c.value
		joint[c.pair]++
		single[from[c.row]]++
	}
	for at := 0; at < len(all); at += 16 { // as many as a product can hold
		with, without := 1.0, 1.0
		for _, c := range all[at:min(at+16, len(all))] {
			with *= float64(joint[c.pair]-1) + float64(c.chance)
			without *= float64(single[from[c.row]]) * float64(c.chance)
		}
		gain += math.Log(with / without)
	}
	for _, c := range all {
		pairs += int(min(joint[c.pair], 1))
		sources += int(min(single[from[c.row]], 1))
		joint[c.pair], single[from[c.row]] = 0, 0
	}
	return gain, pairs, sources
}
