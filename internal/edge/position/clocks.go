package position

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"tracefold/internal/span"
)

// Data with a bad clock counts at its arrival, so its window does not show that it is a late resend. Its own clock does:
// that repeats a time whose fingerprints have expired. See journal/bad-clock-arrival.md.
const (
	mostClocks = 256 // in one list
	mostOfOne  = 4   // Readings of a clock
	// anyClock stands for all clocks that find no room in a list. So a full list says less about whose a time was, and loses no time.
	anyClock = 0
	// clockGap is how far apart two readings of one clock may be, and still be in one Reading.
	clockGap = int64(time.Hour)
)

// LongestMemory is how long a region remembers what it has counted, at most. It is twice the time for which a span is taken as late.
const LongestMemory = 2 * span.MaxLate

// Reading is a stretch of a bad clock's times. Both periods include their ends.
type Reading struct {
	Clock   uint64 `json:"clock"` // the hash of a service, since a resend may differ in the rest of its resource
	Ends    Period `json:"ends"`
	Arrived Period `json:"arrived"`
}

// Readings gathers Readings, by clock.
type Readings map[uint64][]Reading

// Add joins r to the nearest Reading of its clock, if that is near or there is no room for another.
func (all Readings) Add(r Reading) {
	if all[r.Clock] == nil && len(all) >= mostClocks {
		r.Clock = anyClock
	}
	known := all[r.Clock]
	var nearest *Reading
	for i := range known {
		if nearest == nil || known[i].Ends.halfGap(r.Ends) < nearest.Ends.halfGap(r.Ends) {
			nearest = &known[i]
		}
	}
	if nearest == nil || len(known) < mostOfOne && nearest.Ends.halfGap(r.Ends) > clockGap/2 {
		all[r.Clock] = append(known, r)
		return
	}
	nearest.Ends, nearest.Arrived = nearest.Ends.Join(r.Ends), nearest.Arrived.Join(r.Arrived)
}

// List returns the Readings, with those that arrived last first. Past mostClocks of them, the rest are of anyClock.
func (all Readings) List() []Reading {
	list := slices.Concat(slices.Collect(maps.Values(all))...)
	slices.SortFunc(list, func(a, b Reading) int {
		return cmp.Or(cmp.Compare(b.Arrived.To, a.Arrived.To), cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.Ends.From, b.Ends.From))
	})
	kept, rest := list[:min(len(list), mostClocks)], Readings{}
	for _, r := range list[len(kept):] {
		r.Clock = anyClock
		rest.Add(r)
	}
	return append(kept, rest[anyClock]...)
}

// JoinReadings makes one list of several. If there is no room for all clocks, the first come first.
func JoinReadings(lists ...[]Reading) []Reading {
	all := Readings{}
	for _, r := range slices.Concat(lists...) {
		all.Add(r)
	}
	return all.List()
}

// Join returns the shortest period that has both p and q.
func (p Period) Join(q Period) Period { return Period{min(p.From, q.From), max(p.To, q.To)} }

// halfGap is half of the time between two periods, since bad times can be any number.
func (p Period) halfGap(q Period) int64 { return max(p.From, q.From)/2 - min(p.To, q.To)/2 }

// ForgottenTimes is the ends, as they were sent, of all data whose fingerprints have gone. It finds the resends that a bad clock
// would hide, at their first arrival or at their second. State.Forgotten is enough for data whose clock was good both times.
type ForgottenTimes struct {
	bad      Readings
	good     Period
	earliest int64 // of the bad times that may still become good ones
	recent   int64 // an arrival
}

// ForgottenTimes returns those of s.
func (s *State) ForgottenTimes() *ForgottenTimes {
	f := &ForgottenTimes{bad: Readings{}, good: s.ForgottenGood(), earliest: math.MaxInt64, recent: s.Next - int64(LongestMemory)}
	for _, r := range s.ForgottenClocks {
		if f.bad[r.Clock] = append(f.bad[r.Clock], r); r.Ends.To >= s.Forgotten {
			f.earliest = min(f.earliest, r.Ends.From)
		}
	}
	return f
}

// ForgottenGood returns when the forgotten data of good clocks ended. Earlier releases did not record where that begins.
func (s *State) ForgottenGood() Period {
	if s.Forgotten == 0 {
		return Period{}
	}
	return Period{cmp.Or(s.ForgottenFrom, s.Forgotten-int64(LongestMemory+span.MaxLate)), s.Forgotten}
}

// WasEarly reports whether some clock may have shown a time when it was still too far ahead. It is a quick first test for data whose clock is good now.
func (f *ForgottenTimes) WasEarly(end int64) bool { return f != nil && end >= f.earliest }

// MayHave reports whether data with that clock and end may have been counted and forgotten. bad says that its clock is bad now.
func (f *ForgottenTimes) MayHave(clock uint64, end int64, bad bool) bool {
	if f == nil {
		return false
	}
	shown := func(r Reading) bool { return r.Ends.From <= end && end <= r.Ends.To }
	// Random clocks can stretch a Reading of anyClock over all time. That must not mark every sender's data for good.
	shownByAny := func(r Reading) bool { return shown(r) && (bad || r.Arrived.To > f.recent) }
	return bad && f.good.From <= end && end < f.good.To || slices.ContainsFunc(f.bad[clock], shown) || slices.ContainsFunc(f.bad[anyClock], shownByAny)
}
