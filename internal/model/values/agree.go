package values

import (
	"cmp"
	"math/bits"
	"slices"

	"tracefold/internal/base/reuse"
	"tracefold/internal/model/stitch"
)

// Sitter is a span of a regenerated tree.
type Sitter struct {
	ValueSet        *ValueSet
	Band            int
	Recipient, Tree int32 // those of one tree must be together
}

// Tuples is what a ValueSet holds. It keeps no Table alive.
type Tuples [][]int32

// Tuples returns what the value set holds.
func (h *ValueSet) Tuples() Tuples { return h.tuples }

// ValueSet returns the ValueSet of a class that held some tuples.
func (t *Table) ValueSet(class int, tuples Tuples) *ValueSet {
	if class < 0 {
		return &ValueSet{table: t, class: noClass}
	}
	h := &ValueSet{table: t, class: &t.classes[class], tuples: tuples}
	h.noteChances(nil)
	return h
}

// holding is the tuple that a span has of one factor, or a value that is fixed in its class. It may swap with the others of its pool.
type holding struct {
	tuple      *int32
	table      *Table
	factor     *factor // nil for a fixed value
	pool       uint32
	tree, band int32
}

// wish is a holding that has a value of some column.
type wish struct{ holding, at int32 } // the column's place in the factor, or the fixed value's number

// market is the wishes of one column, which has the same hash in all services.
type market struct {
	hash   uint64
	wishes []wish
	worth  int // about the bits of its values
	fixed  []uint64
}

// mostMarkets is how many columns are swapped.
const mostMarkets = 12

// Agree swaps tuples among the spans of each class, so that those of one tree have the same values where they can.
// Every count stays as it is, and so does each cause's in each band. journal/agreement.md has the reasons.
func Agree(spans []Sitter) {
	x := &trader{}
	for _, m := range x.open(spans) {
		x.swap(m)
	}
}

// trader swaps one column after another. Spans that then agree go on swapping only with those that have the same value.
type trader struct {
	holdings []holding
	pools    uint32 // how many numbers they have had

	// Of the column at hand.
	numbers [4]reuse.Numbers
	seekers []seeker
	uses    []float64 // by value, as a share of all
	lots    []lot
	stocks  []stock
	quotas  []int32
}

// What the tables of numbers are of.
const (
	ofValues = iota // by hash
	ofLots          // by pool
	ofStocks        // the first, by lot and value
	ofQuotas        // by lot, subset and band
)

// seeker is a wish that is being swapped.
type seeker struct {
	holding, band int32
	lot           uint32
	tuple, under  int32 // what it brought, and who brought the tuple under that in its stock
}

// lot is a pool's tuples that nobody has taken yet.
type lot struct {
	left   int32
	stocks []uint32
}

// stock is those with one value and one subset.
type stock struct {
	value, next uint32 // the stock of another subset
	left, top   int32
	subset      uint16 // 0 if its factor has no quotas
}

// open makes the holdings, and returns the markets, those first whose values say most about a tree.
func (x *trader) open(spans []Sitter) (markets []*market) {
	byHash := map[uint64]*market{}
	type stall struct {
		pool    uint32
		markets []*market // by factor and column, and then by fixed value
	}
	stalls := map[*Class]*stall{}
	of, holdings := make([]*stall, len(spans)), 0
	for i, s := range spans {
		t, c := s.ValueSet.table, s.ValueSet.class
		if of[i] = stalls[c]; of[i] == nil {
			of[i] = &stall{pool: x.pools}
			stalls[c], x.pools = of[i], x.pools+uint32(len(c.factors)+len(c.fixed))
			c.columns(func(column int) {
				hash := t.columns[column].hash
				if byHash[hash] == nil {
					byHash[hash] = &market{hash: hash}
					markets = append(markets, byHash[hash])
				}
				of[i].markets = append(of[i].markets, byHash[hash])
			})
		}
		at := 0
		holdings += len(c.factors) + 2
		for _, f := range c.factors {
			for _, column := range f.columns {
				of[i].markets[at].worth += bits.Len(uint(len(t.columns[column].values) - 1))
				at++
			}
		}
	}
	slices.SortFunc(markets, func(a, b *market) int { return cmp.Or(b.worth-a.worth, cmp.Compare(a.hash, b.hash)) })
	for _, m := range markets[min(len(markets), mostMarkets):] {
		m.worth = 0
	}
	x.holdings = make([]holding, 0, holdings)
	for i, s := range spans {
		t, c, pool, ms := s.ValueSet.table, s.ValueSet.class, of[i].pool, of[i].markets
		for k := range c.factors {
			f := &c.factors[k]
			x.holdings = append(x.holdings, holding{&s.ValueSet.tuples[k][s.Recipient], t, f, pool + uint32(k), s.Tree, int32(s.Band * bit(f.quotas != nil))})
			for j, m := range ms[:len(f.columns)] {
				m.add(len(x.holdings)-1, j)
			}
			ms = ms[len(f.columns):]
		}
		for k, m := range ms {
			if m.worth > 0 {
				x.holdings = append(x.holdings, holding{pool: pool + uint32(len(c.factors)+k), tree: s.Tree})
				m.add(len(x.holdings)-1, len(m.fixed))
				m.fixed = append(m.fixed, t.columns[c.fixed[k].column].hashes[c.fixed[k].value])
			}
		}
	}
	return slices.DeleteFunc(markets, func(m *market) bool { return m.worth == 0 })
}

func (m *market) add(holding, at int) {
	if m.worth > 0 {
		m.wishes = append(reuse.Reserve(m.wishes, 1), wish{int32(holding), int32(at)})
	}
}

// columns calls fn with those of each factor, and then with the fixed ones.
func (c *Class) columns(fn func(column int)) {
	for _, f := range c.factors {
		for _, column := range f.columns {
			fn(column)
		}
	}
	for _, f := range c.fixed {
		fn(f.column)
	}
}

func stockKey(lot, value uint32) uint64 { return uint64(lot)<<32 | uint64(value) }

func (s *seeker) quotaKey(subset uint16) uint64 {
	return uint64(s.lot)<<32 | uint64(subset)<<16 | uint64(s.band)
}

// collect puts the tuples of a market's wishes in stocks, and returns each tree's seekers.
func (x *trader) collect(m *market) (trees [][]int32) {
	for i := range x.numbers {
		x.numbers[i].Reset(1 << 10)
	}
	x.seekers, x.uses, x.lots, x.stocks, x.quotas = x.seekers[:0], x.uses[:0], x.lots[:0], reuse.Zeroed(x.stocks, 1), reuse.Zeroed(x.quotas, 1)
	places, from := make([]int32, len(m.wishes)), 0
	for i, w := range m.wishes {
		h := &x.holdings[w.holding]
		s, subset := seeker{holding: w.holding, band: h.band}, uint16(0)
		var hash uint64
		if f := h.factor; f == nil {
			hash = m.fixed[w.at]
		} else if s.tuple, hash = *h.tuple, h.table.columns[f.columns[w.at]].hashes[f.tuple(int(*h.tuple))[w.at]]; f.quotas != nil {
			subset = h.table.causesOf(f, int(s.tuple))
		}
		value := x.numbers[ofValues].Add(hash, uint32(len(x.uses)+1)) - 1
		s.lot = x.numbers[ofLots].Add(uint64(h.pool), uint32(len(x.lots)+1)) - 1
		quota := x.numbers[ofQuotas].Add(s.quotaKey(subset), uint32(len(x.quotas)))
		x.uses, x.lots, x.quotas = reuse.Extend(x.uses, int(value)+1), reuse.Extend(x.lots, int(s.lot)+1), reuse.Extend(x.quotas, int(quota)+1)
		at := x.numbers[ofStocks].Add(stockKey(s.lot, value), uint32(len(x.stocks)))
		for ; int(at) < len(x.stocks) && x.stocks[at].subset != subset; at = x.stocks[at].next {
			x.stocks[at].next = cmp.Or(x.stocks[at].next, uint32(len(x.stocks)))
		}
		if int(at) == len(x.stocks) {
			x.stocks, x.lots[s.lot].stocks = append(x.stocks, stock{value: value, subset: subset}), append(x.lots[s.lot].stocks, at)
		}
		s.under, x.stocks[at].top = x.stocks[at].top, int32(i)
		x.stocks[at].left++
		x.lots[s.lot].left++
		x.quotas[quota]++
		x.uses[value] += 1 / float64(len(m.wishes))
		if x.seekers, places[i] = append(x.seekers, s), int32(i); i+1 == len(m.wishes) || x.holdings[m.wishes[i+1].holding].tree != h.tree {
			trees, from = append(trees, places[from:i+1]), i+1
		}
	}
	return trees
}

// find returns a stock with a value that a seeker may take from, and its quota, or 0.
func (x *trader) find(s *seeker, value uint32) (at, quota uint32) {
	for at = x.numbers[ofStocks].Find(stockKey(s.lot, value)); at != 0; at = x.stocks[at].next {
		if x.stocks[at].left > 0 {
			if quota = x.numbers[ofQuotas].Find(s.quotaKey(x.stocks[at].subset)); x.quotas[quota] > 0 {
				return at, quota
			}
		}
	}
	return 0, 0
}

// swap gives each of a market's wishes a tuple.
func (x *trader) swap(m *market) {
	trees := x.collect(m)
	// A small lot says most about a tree, and leaves it the least choice.
	size := func(i int32) int64 { return int64(x.lots[x.seekers[i].lot].left)<<32 | int64(x.seekers[i].lot) }
	for _, tree := range trees {
		slices.SortFunc(tree, func(a, b int32) int { return cmp.Compare(size(a), size(b)) })
	}
	// Like trees come in order of duration, which must not decide who gets a value.
	slices.SortFunc(trees, func(a, b []int32) int {
		return cmp.Or(cmp.Compare(size(a[0]), size(b[0])), cmp.Compare(stitch.Mix(uint64(a[0])), stitch.Mix(uint64(b[0]))))
	})
	// Each round gives every tree one more value, so that the spans that it does not fit take no other tree's.
	for round := 0; len(trees) > 0; round++ {
		rest := trees[:0]
		for _, tree := range trees {
			if tree = x.serve(tree, round); len(tree) > 0 {
				rest = append(rest, tree)
			}
		}
		trees = rest
	}
	x.pools += uint32(len(x.stocks))
}

// serve gives some of a tree's seekers one value, and returns the others.
func (x *trader) serve(tree []int32, round int) []int32 {
	const mostRounds = 16 // then only neighbours are served together, so that a giant tree does not take its square
	some := tree
	if round >= mostRounds {
		some = tree[:min(len(tree), mostRounds)]
	}
	value, rest := x.choose(some), some[:0]
	first := &x.holdings[x.seekers[some[0]].holding]
	pool := first.pool
	for _, i := range some {
		s := &x.seekers[i]
		at, quota := x.find(s, value)
		if at == 0 {
			rest = append(rest, i)
			continue
		}
		h, st := &x.holdings[s.holding], &x.stocks[at]
		if h.tuple != nil {
			*h.tuple = x.seekers[st.top].tuple
		}
		h.pool, st.top, st.left = x.pools+x.numbers[ofStocks].Find(stockKey(s.lot, value)), x.seekers[st.top].under, st.left-1
		x.lots[s.lot].left--
		x.quotas[quota]--
	}
	served := len(some) - len(rest)
	if served == 1 { // it agrees with nobody, so it is bound to nothing
		first.pool = pool
	}
	copy(tree[served:], rest)
	return tree[served:]
}

// choose returns the value that a tree most likely had, of those that its first seeker may take.
func (x *trader) choose(tree []int32) (best uint32) {
	const candidates, witnesses, miss = 32, 8, 0.02
	first, most := &x.seekers[tree[0]], -1.0
	for l, i, tried := &x.lots[first.lot], 0, 0; i < len(l.stocks) && tried < candidates; i++ {
		st := &x.stocks[l.stocks[i]]
		if st.left == 0 {
			l.stocks[i], l.stocks, i = l.stocks[len(l.stocks)-1], l.stocks[:len(l.stocks)-1], i-1
			continue
		}
		if x.quotas[x.numbers[ofQuotas].Find(first.quotaKey(st.subset))] == 0 {
			continue
		}
		share := x.uses[st.value]
		odds := share
		for from, seen := 0, 0; from < len(tree) && seen < witnesses; seen++ {
			s, need := &x.seekers[tree[from]], int32(0)
			for ; from < len(tree) && need < 64 && x.seekers[tree[from]].lot == s.lot; from++ {
				need++
			}
			if at, _ := x.find(s, st.value); x.stocks[at].left < need {
				odds *= miss * (1 + float64(x.stocks[at].left)/float64(need))
			} else {
				odds *= float64(x.stocks[at].left) / float64(x.lots[s.lot].left) / share
			}
		}
		if tried++; odds > most {
			best, most = st.value, odds
		}
	}
	return best
}
