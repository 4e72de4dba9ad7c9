package stacks

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"tracefold/internal/codec"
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

// Weight is how much a service has, or a whole region.
type Weight struct {
	nanos [2]uint64 // by typeIndex
	bytes uint64    // that it would take whole
}

// Add adds o to w.
func (w *Weight) Add(o Weight) {
	*w = Weight{[2]uint64{w.nanos[0] + o.nanos[0], w.nanos[1] + o.nanos[1]}, w.bytes + o.bytes}
}

// Append appends w for ReadWeight.
func (w Weight) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, w.nanos[0]), w.nanos[1]), w.bytes)
}

// ReadWeight reads what Weight.Append wrote.
func ReadWeight(r *codec.Reader) Weight {
	return Weight{[2]uint64{r.Uvarint(), r.Uvarint()}, r.Uvarint()}
}

// smallRegion is the size up to which rung 0 keeps all of a region's profiles whole.
const smallRegion = 2 << 20

// class is 1 if a service of weight w counts as heavy in its region, and else 0.
func (w Weight) class(rung int, region Weight) int {
	if rung == 0 && region.bytes <= smallRegion || w.isHeavy(region) {
		return 1
	}
	return 0
}

func (w Weight) isHeavy(region Weight) bool {
	for t, nanos := range w.nanos {
		if nanos > 0 && float64(nanos) >= heavyShare*float64(region.nanos[t]) {
			return true
		}
	}
	return false
}
