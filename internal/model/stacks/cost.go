package stacks

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/text"
)

// Cost is what a service's profiles would take at each level.
type Cost struct {
	Weight         Weight
	bytes, symbols sizes
}

// sizes has a number of bytes for each level and class.
type sizes [Levels][2]uint64

// Bytes estimates the size of the service's Block, symbols included. region is
// the sum of every service's Weight.
func (c Cost) Bytes(level int, region Weight) int { return c.mix(c.bytes[level], level, region) }

// Symbols is how many of Bytes are symbols, most of which cross the link only once.
func (c Cost) Symbols(level int, region Weight) int { return c.mix(c.symbols[level], level, region) }

func (c Cost) mix(byClass [2]uint64, level int, region Weight) int {
	part := math.Sqrt(c.Weight.heavyPart(level, region)) // a series grows more slowly than its time
	return int((1-part)*float64(byClass[0]) + part*float64(byClass[1]))
}

// Append appends c for ReadCost.
func (c Cost) Append(dst []byte) []byte {
	dst = c.Weight.Append(dst)
	for i := range 2 * Levels {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, c.bytes[i/2][i%2]), c.symbols[i/2][i%2])
	}
	return dst
}

// ReadCost reads what Cost.Append wrote.
func ReadCost(r *codec.Reader) Cost {
	c := Cost{Weight: ReadWeight(r)}
	for i := range 2 * Levels {
		c.bytes[i/2][i%2], c.symbols[i/2][i%2] = r.Uvarint(), r.Uvarint()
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
	s := t.services[service]
	if s == nil {
		return Cost{}
	}
	if s.finished == nil {
		all := s.weighed()
		s.finished = finish(all, pruneAll(all, 0, Weight{}, Weight{bytes: smallRegion + 1}), s.weight)
	}
	return s.finished.cost
}

// finish encodes what level 0 keeps of a light service, and corrects the estimates for all by how well that compresses.
func finish(all []weighedSeries, kept []*Series, weight Weight) *finished {
	usual := &finished{Block: encode(kept, Weight{}, Weight{}), cost: Cost{Weight: weight}}
	for _, s := range kept {
		usual.slacks = append(usual.slacks, s.slack)
	}
	c := &usual.cost
	names, used := all[0].names, c.addTree(all[0]) // for each name, a bit for each level that keeps it
	for _, s := range all[1:] {
		levels := c.addTree(s)
		var fromOld, fromNew []uint32
		names, fromOld, fromNew = mergeNames(names, s.names)
		merged := make([]uint16, len(names))
		for i, to := range fromOld {
			merged[to] = used[i]
		}
		for i, to := range fromNew {
			merged[to] |= levels[i]
		}
		used = merged
	}
	c.addNames(names, used)
	c.bytes.correct(len(usual.Data))
	c.symbols.correct(len(usual.Symbols))
	for i := range 2 * Levels {
		c.bytes[i/2][i%2] += c.symbols[i/2][i%2]
	}
	c.Weight.bytes = c.bytes[0][1]
	return usual
}

// correct scales estimates by how far the first is from its actual size. Smaller
// ones are scaled less, as a shorter list compresses less well.
func (s *sizes) correct(actual int) {
	estimate := float64(max(s[0][0], 1))
	for i := range 2 * Levels {
		b := &s[i/2][i%2]
		*b = uint64(float64(*b) * math.Pow(float64(max(actual, 1))/estimate, math.Sqrt(min(float64(*b)/estimate, 1))))
	}
	s[0][0] = uint64(actual)
}

// addTree adds the cost of s without its names, and returns the levels that keep each name.
func (c *Cost) addTree(s weighedSeries) []uint16 {
	w := s.weighed
	var byNode, byFunction thresholds
	for i := range 2 * Levels {
		minNode, minFunction := w.limits(ladder[i/2][i%2])
		byNode.set(i, minNode)
		byFunction.set(i, max(minFunction, 1))
	}
	kept := make([]uint16, len(w.names))
	var nodes, names levelCounts
	for i := 1; i < len(w.nodes); i++ {
		levels := byNode.reached(w.total[i])
		kept[w.nodes[i].fn] |= levels
		nodes.add(levels)
	}
	for fn, f := range w.timesUnder(math.MaxUint64) {
		kept[fn] |= byFunction.reached(f.total)
		names.add(kept[fn])
	}
	// Times that are no multiple of a period take more bytes each.
	noise := math.Log2(max(float64(s.Nanos/w.unit())/float64(max(s.Samples, 1)), 1)) / 8
	for i := range 2 * Levels {
		c.bytes[i/2][i%2] += seriesCost + uint64(len(s.Version)) + uint64(float64(nodes[i])*(nodeCost+noise/2)+float64(names[i])*(functionCost+noise))
	}
	return kept
}

// thresholds is each level's least weight, in rising order.
type thresholds []threshold

type threshold struct {
	least uint64
	level uint16 // as a bit
}

func (t *thresholds) set(level int, least uint64) {
	at := sort.Search(len(*t), func(i int) bool { return (*t)[i].least > least })
	*t = slices.Insert(*t, at, threshold{least, 1 << level})
}

func (t thresholds) reached(weight uint64) (levels uint16) {
	for i := 0; i < len(t) && weight >= t[i].least; i++ {
		levels |= t[i].level
	}
	return levels
}

type levelCounts [2 * Levels]int

func (c *levelCounts) add(levels uint16) {
	for ; levels != 0; levels &= levels - 1 {
		c[bits.TrailingZeros16(levels)]++
	}
}

func (c *Cost) addNames(names []string, used []uint16) {
	var last [2 * Levels]string
	var cost [2 * Levels]float64
	for n, name := range names {
		for levels := used[n]; levels != 0; levels &= levels - 1 {
			i := bits.TrailingZeros16(levels)
			cost[i] = cost[i] + nameCost + letterCost*float64(len(name)-text.Shared(last[i], name))
			last[i] = name
		}
	}
	for i, bytes := range cost {
		c.symbols[i/2][i%2] = uint64(bytes)
	}
}
