package stacks

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/codec"
	"tracefold/internal/model/text"
)

// The rungs of coarsening are 0 to Rungs-1. Rung 0 is the default. Those below
// FirstFlagged keep every profile gate, and the last keeps only the totals.
const (
	Rungs        = 6
	FirstFlagged = 2
)

// The gates, and the margins that pruning leaves to them.
const (
	functionGate = 0.001 // of a series' time: the most that a function may be off
	functionCut  = 0.00095
	overlapGate  = 0.05 // of a heavy service's time: the most in stacks that are not whole
	overlapCut   = 0.04
	// heavyShare is half the share of a region's CPU from which the overlap
	// gate applies, so that a service near the line passes over many windows too.
	heavyShare = 0.005
)

// level says what to keep, in shares of a series' time.
type level struct {
	node     float64 // lighter branches are folded...
	maxCut   float64 // ...from the lightest up, until this much time is in them
	function float64 // lighter functions are forgotten, if they have no node
}

// ladder gives each rung's level for a light and for a heavy service.
var ladder = [Rungs][2]level{
	{{0.0025, 1, functionCut}, {}},
	{{0.02, 1, functionCut}, {0.0025, overlapCut, functionCut}},
	{{0.02, 1, 0.005}, {0.0025, 1, functionCut}},
	{{0.05, 1, 0.02}, {0.01, 1, 0.005}},
	{{0.25, 1, 0.25}, {0.05, 1, 0.02}},
	{{2, 1, 2}, {2, 1, 2}},
}

// limits turns a level into the arguments of prune.
func (w *weighed) limits(l level) (minNode, minFunction uint64) {
	of := func(share float64) uint64 { return uint64(min(share*float64(w.total[0]), math.MaxInt64)) }
	minNode, minFunction = of(l.node), of(l.function)
	if l.maxCut < 1 && minNode > 0 {
		minNode = min(minNode, w.heaviestCut(of(l.maxCut)))
	}
	if l.function < functionGate {
		minFunction -= min(minFunction, w.slack) // what was forgotten before counts too
	}
	return minNode, minFunction
}

// heaviestCut returns the largest minNode that leaves at most budget in cut stacks.
func (w *weighed) heaviestCut(budget uint64) uint64 {
	type leaf struct{ total, self uint64 }
	var leaves []leaf
	for i, n := range w.nodes {
		if n.self > 0 {
			leaves = append(leaves, leaf{w.total[i], n.self})
		}
	}
	slices.SortFunc(leaves, func(a, b leaf) int { return cmp.Compare(a.total, b.total) })
	cut := w.cutTime()
	for _, l := range leaves {
		if cut += l.self; cut > budget {
			return l.total
		}
	}
	return math.MaxUint64
}

// The most that one series holds while it is fitted.
const (
	maxNodes = 1 << 18
	maxNames = 1 << 16
)

// fit returns s, pruned if need be to the given numbers of nodes and names.
func (s *Series) fit(nodes, names int) *Series {
	if len(s.nodes) <= nodes && len(s.names) <= names {
		return s
	}
	w := s.weigh()
	var functions []uint64
	for _, f := range w.timesUnder(math.MaxUint64) {
		functions = append(functions, f.total)
	}
	// No node outweighs its function, so one limit for both bounds the names.
	minFunction := above(functions, names)
	out := *s
	out.tree = w.prune(max(above(slices.Clone(w.total[1:]), nodes-1), minFunction), minFunction)
	return &out
}

// above returns the least limit that at most n of the weights reach. It sorts them.
func above(weights []uint64, n int) uint64 {
	if len(weights) <= n {
		return 0
	}
	slices.Sort(weights)
	return min(weights[len(weights)-1-n], math.MaxUint64-1) + 1
}

// Weight is nanoseconds of CPU time and of wall time.
type Weight [2]uint64

// Add adds o to w.
func (w *Weight) Add(o Weight) { w[0], w[1] = w[0]+o[0], w[1]+o[1] }

// class is 1 if a service of weight w is heavy in its region, and else 0.
func (w Weight) class(region Weight) int {
	for t := range w {
		if w[t] > 0 && float64(w[t]) >= heavyShare*float64(region[t]) {
			return 1
		}
	}
	return 0
}

// Cost is what a service's profiles would take at each rung.
type Cost struct {
	Weight Weight
	bytes  [Rungs][2]uint64
}

// Bytes estimates the size of the service's Block, symbols included. region is
// the sum of every service's Weight.
func (c Cost) Bytes(rung int, region Weight) int { return int(c.bytes[rung][c.Weight.class(region)]) }

// Append appends c for ReadCost.
func (c Cost) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, c.Weight[0]), c.Weight[1])
	for _, b := range c.bytes {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, b[0]), b[1])
	}
	return dst
}

// ReadCost reads what Cost.Append wrote.
func ReadCost(r *codec.Reader) Cost {
	c := Cost{Weight: Weight{r.Uvarint(), r.Uvarint()}}
	for i := range c.bytes {
		c.bytes[i] = [2]uint64{r.Uvarint(), r.Uvarint()}
	}
	return c
}

// Bytes that each thing takes in a Block, fitted to the real profiles.
const (
	seriesCost   = 24
	nodeCost     = 1.3
	functionCost = 1.6
	nameCost     = 1.5
	letterCost   = 0.5 // for each byte that a name does not share with the one before
)

// Cost returns what a service would take. It is zero if there are no profiles.
func (t *Table) Cost(service string) Cost {
	var c Cost
	var names []string
	var used []uint16 // for each of names, a bit for each level that keeps it
	for key, p := range t.piles(service) {
		s := p.sum(key)
		c.Weight[typeIndex(key.Type)] += s.Nanos
		kept := c.addTree(s)
		var fromOld, fromNew []uint32
		names, fromOld, fromNew = mergeNames(names, s.names)
		merged := make([]uint16, len(names))
		for i, to := range fromOld {
			merged[to] = used[i]
		}
		for i, to := range fromNew {
			merged[to] |= kept[i]
		}
		used = merged
	}
	c.addNames(names, used)
	return c
}

// addTree adds the cost of s without its names, and returns the levels that keep each name.
func (c *Cost) addTree(s *Series) []uint16 {
	w := s.weigh()
	functions, kept := w.timesUnder(math.MaxUint64), make([]uint16, len(w.names))
	// Times that are no multiple of a period take more bytes each.
	noise := math.Log2(max(float64(s.Nanos/s.unit())/float64(max(s.Samples, 1)), 1)) / 8
	for i := range 2 * Rungs {
		minNode, minFunction := w.limits(ladder[i/2][i%2])
		nodes, names := 0, 0
		for n := 1; n < len(w.nodes); n++ {
			if w.total[n] >= minNode {
				kept[w.nodes[n].fn] |= 1 << i
				nodes++
			}
		}
		for fn, f := range functions {
			if f.total >= max(minFunction, 1) {
				kept[fn] |= 1 << i
			}
			names += int(kept[fn] >> i & 1)
		}
		c.bytes[i/2][i%2] += seriesCost + uint64(len(s.Version)) + uint64(float64(nodes)*(nodeCost+noise/2)+float64(names)*(functionCost+noise))
	}
	return kept
}

func (c *Cost) addNames(names []string, used []uint16) {
	var shared [2 * Rungs]int // by each level's last name with the current one
	var cost [2 * Rungs]float64
	for n, name := range names {
		common := text.Shared(names[max(n-1, 0)], name)
		for i := range shared {
			shared[i] = min(shared[i], common)
			if used[n]>>i&1 != 0 {
				cost[i] += nameCost + letterCost*float64(len(name)-shared[i])
				shared[i] = len(name)
			}
		}
	}
	for i, bytes := range cost {
		c.bytes[i/2][i%2] += uint64(bytes)
	}
}
