package model

import (
	"tracefold/internal/model/names"
	"tracefold/internal/model/stacks"
	"tracefold/internal/model/values"
)

// treeLevel is how much is kept of the trees that a service starts.
type treeLevel int

// From treesRepeated on, the spans of rare shapes are counted flat.
const (
	treesBanded treeLevel = iota // everything
	treesWhole                   // every shape, but no bands
	treesRepeated
	treesCommon // and only an eighth of the keys of split edges
	treesTypical
	treesNone
	treeLevels
)

// keeps reports whether a shape that came count times stays a tree. Failures go later than the rest.
func (r treeLevel) keeps(count uint32, failed bool) bool {
	least := [treeLevels][2]uint32{treesRepeated: {2, 1}, treesCommon: {16, 2}, treesTypical: {256, 16}}
	return r < treesNone && count >= least[r][bit(failed)]
}

// fewerShapes returns the next level that gives up shapes.
func (r treeLevel) fewerShapes() treeLevel { return max(r+1, treesRepeated) }

// step is one step of the ladder that a service goes down when bytes are short.
type step struct {
	attrs, stacks int
	trees         treeLevel
	declared      bool // buckets are as wide as the declared error allows
	fold          names.Level
}

const (
	lastAttrs  = values.Levels - 1
	lastStacks = stacks.Levels - 1
)

var ladder = [...]step{
	{},
	{attrs: values.FirstFlagged - 1, stacks: stacks.FirstFlagged - 1},
	{attrs: values.FirstFlagged - 1, stacks: stacks.FirstFlagged - 1, fold: names.Offenders},
	{attrs: values.FirstFlagged, stacks: stacks.FirstFlagged, fold: names.Offenders},
	{attrs: values.FirstFlagged, stacks: lastStacks - 2, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 2, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 2, trees: treesWhole, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 2, trees: treesWhole, declared: true, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 1, trees: treesRepeated, declared: true, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 1, trees: treesCommon, declared: true, fold: names.Offenders},
	{attrs: lastAttrs - 1, stacks: lastStacks - 1, trees: treesTypical, declared: true, fold: names.Offenders},
	{attrs: lastAttrs, stacks: lastStacks, trees: treesNone, declared: true, fold: names.Offenders},
	{attrs: lastAttrs, stacks: lastStacks, trees: treesNone, declared: true, fold: names.Bare},
	{attrs: lastAttrs, stacks: lastStacks, trees: treesNone, declared: true, fold: names.Few},
}

// The last step of each stretch of the ladder. Every service reaches the end of one before any enters the next.
const (
	lastUnflagged = 1
	lastNamed     = len(ladder) - 3
	lastStep      = len(ladder) - 1
)
