package cut

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Data with a bad clock counts at its arrival, so its window does not show that it is a late resend. Its own clock does:
// that repeats a time whose fingerprints have expired. See journal/bad-clock-arrival.md.
const (
	mostClocks = 256 // in one list
	// clockGap is how far apart two readings of one clock may be, and still be in one Reading.
	clockGap = int64(time.Hour)
)

// Reading is a stretch of a bad clock's times. Both periods include their ends.
type Reading struct {
	Clock   uint64 `json:"clock"` // the hash of a resource, or of a profile's service
	Ends    Period `json:"ends"`
	Arrived Period `json:"arrived"`
}

// Readings gathers Readings, by clock.
type Readings map[uint64][]Reading

// Add joins r to one that is near it, or else keeps it if there is room.
func (all Readings) Add(r Reading) {
	known := all[r.Clock]
	for i := range known {
		if k := &known[i]; k.Ends.near(r.Ends) {
			k.Ends, k.Arrived = k.Ends.join(r.Ends), k.Arrived.join(r.Arrived)
			return
		}
	}
	const mostOfOne = 4
	if len(known) < mostOfOne && (known != nil || len(all) < mostClocks) {
		all[r.Clock] = append(known, r)
	}
}

// List returns the Readings that arrived last, in that order.
func (all Readings) List() []Reading {
	list := slices.Concat(slices.Collect(maps.Values(all))...)
	slices.SortFunc(list, func(a, b Reading) int {
		return cmp.Or(cmp.Compare(b.Arrived.To, a.Arrived.To), cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.Ends.From, b.Ends.From))
	})
	return list[:min(len(list), mostClocks)]
}

// JoinReadings makes one list of several. If there is no room for all, the first come first.
func JoinReadings(lists ...[]Reading) []Reading {
	all := Readings{}
	for _, r := range slices.Concat(lists...) {
		all.Add(r)
	}
	return all.List()
}

// Repeats reports whether r has a time that its clock had shown before. A clock that stands still shows nothing.
func (r Reading) Repeats(before Reading) bool {
	return r.Clock == before.Clock && before.Ends.From < before.Ends.To && r.Ends.From <= before.Ends.To && before.Ends.From <= r.Ends.To
}

func (p Period) join(q Period) Period { return Period{min(p.From, q.From), max(p.To, q.To)} }

// near compares halves, since bad times can be any number.
func (p Period) near(q Period) bool { return max(p.From, q.From)/2-min(p.To, q.To)/2 <= clockGap/2 }
