// Package version holds the group version, which lets two neighbouring builds share a group (a region, or the center).
//
// A group has one version, and each of its nodes writes the formats of that version, even if its build has newer ones.
// So the older build can read all that the newer writes, until `tracefold upgrade finish` raises the version.
// docs/internals/group-version.md says how to change a format.
package version

import (
	"fmt"
	"sync/atomic"
)

// Number is a group version. It is 0 where none is known, as for the releases up to 0ab53f81.
type Number int

// The group versions that this build can write. The first change of a format after a release raises Newest by one,
// and sets Oldest to that release's Newest.
const (
	Oldest Number = 1
	Newest Number = 1
)

// Range is the group versions that a build can write.
type Range struct{ Oldest, Newest Number }

// Supported is the Range of this build.
var Supported = Range{Oldest, Newest}

// Has reports whether a build can work in a group of version n.
func (r Range) Has(n Number) bool { return r.Oldest <= n && n <= r.Newest }

func (r Range) String() string {
	switch {
	case r.Newest == 0:
		return "no known version"
	case r.Oldest == r.Newest:
		return fmt.Sprint("version ", r.Newest)
	}
	return fmt.Sprintf("versions %d to %d", r.Oldest, r.Newest)
}

// A process is one node of one group, so every encoder can ask here, however far it is from the code that knows the group.
var group atomic.Int64

// Group returns the version of this process's group, which may rise at any moment. A command that is in no group has Newest.
func Group() Number {
	if n := group.Load(); n != 0 {
		return Number(n)
	}
	return Newest
}

// Set makes this process write the formats of version n.
func Set(n Number) { group.Store(int64(n)) }
