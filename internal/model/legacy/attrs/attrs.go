// Package attrs reads the attribute values of models of version 2, and assigns them to regenerated spans. Package values
// does that for later versions. Nothing writes this format any more.
//
// Each service's values were counted by class, which is an operation and whether the span failed. In its Table, each key
// has subsets of values: one for each class that differs from the rest, and one that the others share. So a shared
// subset's counts are exact for the service, but not for an operation. An Assigner gives out each value as often as it
// was counted, and gives a placeholder where the operation may not have had the value.
//
// Three kinds of dependency choose which span gets which value, and none of them can change a count. A cause is a value
// whose spans are slow or fail, and has a quota for each duration. A key may follow the value of the span's ancestor. And
// a key may have rules that lead to it from another key.
//
// A resource is one value, of a key that has no name. docs/internals/formats/attributes.md describes the bytes.
package attrs

import (
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

const (
	// maxKeys is the most keys that a service keeps, its resources' included.
	maxKeys = 256
	// resourceKey is the key whose values are whole resources.
	resourceKey = 0
	// maxAncestors is how far up a span looks for a value to follow.
	maxAncestors = 4
	// The most causes of a key, the most slowdown in sixteenths of an octave, and the most count in a rule.
	maxKeyCauses, maxSlowdown, maxRows = 4, 2000, 1024
)

// A cell is a duration's bucket at cellScale, followed by two bits. A bucket is
// 9% wide, which bounds the error of a cause's percentiles.
const (
	failedBit = 1
	serverBit = 2 // because a service's rate and latency are often those of its server spans
	cellBits  = 2

	cellScale = 3
	numCells  = (63 + 2) << cellScale << cellBits
)

func cellOf(s *span.Span) uint16 {
	cell := hist.Exponential(cellScale).Of(s.Duration()) << cellBits
	if s.Status == span.StatusError {
		cell |= failedBit
	}
	if s.Op.Kind == span.KindServer {
		cell |= serverBit
	}
	return cell
}

// The places of an ancestor.
const (
	sameService = iota
	otherService
)

// mix scatters the bits of x.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
