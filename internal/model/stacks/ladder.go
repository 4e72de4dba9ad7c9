package stacks

import (
	"math"
	"math/bits"
	"slices"
)

// The levels of coarsening are 0 to Levels-1. Level 0 is the default. Those below
// FirstFlagged keep every profile gate, and the last keeps only the totals.
const (
	Levels       = 6
	FirstFlagged = 2
)

// The gates, and the margins that pruning leaves to them.
const (
	functionGate   = 0.001 // of a series' time: the most that a function may be off
	functionPruned = 0.00095
	overlapGate    = 0.05 // of a heavy service's time: the most in stacks that are not whole
	overlapPruned  = 0.04
	// heavyShare is half the share of a window's CPU from which the overlap
	// gate applies, so that a service near the line passes over many windows too.
	heavyShare = 0.005
)

// level says what to keep, in shares of a series' time.
type level struct {
	node      float64 // lighter branches are folded...
	maxPruned float64 // ...from the lightest up, until this much time is in them
	function  float64 // lighter functions are forgotten, if they have no node
}

// ladder gives each level's level for a light and for a heavy service.
var ladder = [Levels][2]level{
	{{0.0025, 1, functionPruned}, {}},
	{{0.02, 1, functionPruned}, {0.0025, overlapPruned, functionPruned}},
	{{0.02, 1, 0.005}, {0.0025, 1, functionPruned}},
	{{0.05, 1, 0.02}, {0.01, 1, 0.005}},
	{{0.25, 1, 0.25}, {0.05, 1, 0.02}},
	{{2, 1, 2}, {2, 1, 2}},
}

// limits turns a level into the arguments of prune.
func (w *weighed) limits(l level) (minNode, minFunction uint64) {
	of := func(share float64) uint64 { return uint64(min(share*float64(w.total[0]), math.MaxInt64)) }
	minNode, minFunction = of(l.node), of(l.function)
	if l.maxPruned < 1 && minNode > 0 {
		minNode = w.heaviestPruned(minNode, of(l.maxPruned))
	}
	if l.function < functionGate {
		minFunction -= min(minFunction, w.slack) // what was forgotten before counts too
	}
	return minNode, minFunction
}

// heaviestPruned lowers minNode, in steps of about 1/256, until at most budget is in pruned stacks.
func (w *weighed) heaviestPruned(minNode, budget uint64) uint64 {
	var self [256]uint64 // by the step of the node's total
	shift := max(bits.Len64(minNode)-8, 0)
	for i, total := range w.total {
		if total < minNode {
			self[total>>shift] += w.nodes[i].self
		}
	}
	pruned := w.prunedTime()
	for step, nanos := range self {
		if pruned += nanos; pruned > budget {
			return uint64(step) << shift
		}
	}
	return minNode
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
