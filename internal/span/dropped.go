package span

import (
	"maps"
	"slices"
	"time"
)

// Dropped is the keys that a region drops, each with the first window from which on no stored model has it.
// That is the zero time if none ever had it. Earlier windows may have the key, and every answer must leave it out.
type Dropped map[string]time.Time

// Keys returns the keys in order.
func (d Dropped) Keys() []string { return slices.Sorted(maps.Keys(d)) }

// Before reports whether data of some time may have a key for which test is true.
func (d Dropped) Before(at time.Time, test func(key string) bool) bool {
	for key, from := range d {
		if at.Before(from) && test(key) {
			return true
		}
	}
	return false
}

// Hides reports whether a dimension's values may come from a dropped key, in data of some time. A row does not say which of
// several attributes gave it a value, so for those this holds only until the key was dropped.
func (d Dropped) Hides(dimension string, at time.Time) bool {
	if dimension == DimSampling || dimension == DimAdded || dimension == DimNested { // counts depend on these, and they are no user's text
		return false
	}
	if _, own := d[dimension]; own && HasOneSource(dimension) {
		return true
	}
	return d.Before(at, func(key string) bool { return MayFeed(key, dimension) })
}
