// Package legacy knows how the models of earlier releases differ from today's, and converts the parts that today's lack.
// What a release stored must open in every later one, so this code stays. docs/internals/old-formats.md says how it is used.
package legacy

import (
	"tracefold/internal/model/group"
	"tracefold/internal/model/values"
)

// Format says how the models of one version differ from today's, which the zero value stands for.
type Format struct {
	// NoDimensions means that each operation is one row, buckets have no splits, and package attrs reads the values.
	NoDimensions bool
	// NoStretches means that the model says neither when its spans ended within their windows, nor which services lost keys.
	NoStretches bool
	// NoTimelines means that services have no timelines, and that trees have no ends and no times.
	NoTimelines bool
	// NoVersionLabels means that the model does not say which labels gave its profiles their versions.
	NoVersionLabels bool
	Sharing         Sharing
	Groups          group.Dialect
	Values          values.Dialect
}

// Sharing is what follows each group of trees, to say which values its spans have in common.
type Sharing uint8

// The kinds of Sharing. A TraitReader reads Traits.
const (
	SharedValues Sharing = iota
	Traits
	Nothing
)

// Of returns the format of a version of the model.
func Of(version byte) (f Format) {
	if version <= 6 { // release 1672ed94
		f.Sharing, f.Values.Plain, f.Groups = Traits, true, group.Dialect{BinnedWaits: true, FlaggedFractions: true}
		f.NoVersionLabels = true
	}
	if version <= 5 { // c298602d
		f.Values.DoubtedResources = true
	}
	if version <= 4 { // 732badbd
		f.NoTimelines, f.Values.AllWindows = true, true
	}
	if version <= 3 { // 2416ff7
		f.NoStretches, f.Sharing = true, Nothing
	}
	f.NoDimensions = version <= 2 // 2a0b32d
	return f
}
