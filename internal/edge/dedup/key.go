// Package dedup is the duplicate index: the fingerprints of everything that a
// shard has counted, in scratch files for windows that are not yet committed
// and in stored, immutable files for those that are.
//
// A resend has the end time of its original, and each file says which end
// times it has. So fresh data is looked for in no old file, and costs no read.
//
// A window's file is named by the same transaction that commits its model, so a span has a stored fingerprint only if it
// has been counted. The other fingerprints are lost in a crash, and the replay makes them again.
package dedup

import (
	"slices"
	"sort"

	"tracefold/internal/span"
)

// Tick is a stretch of end times, 4.3 s long.
type Tick uint32

// TickOf returns the tick of an end time, as it was sent.
func TickOf(end int64) Tick { return Tick(uint64(end) >> 32) }

// End returns the first time after t.
func (t Tick) End() int64 { return (int64(t) + 1) << 32 }

// Group is a part of a file. Ticks take the groups in turn, so that wild clocks cannot multiply them.
type Group uint16

const (
	timeGroups = 1024
	// profileGroup has all profiles.
	profileGroup Group = timeGroups
	groups             = timeGroups + 1
)

// Key is what an Index knows a span or a profile by.
type Key struct {
	fingerprint span.Fingerprint
	tick        Tick
	group       Group
}

// SpanKey returns the key of a span with that end, as it was sent.
func SpanKey(end int64, fp span.Fingerprint) Key {
	fp.Hash = max(fp.Hash, 1) // as every release has stored it
	return Key{fp, TickOf(end), Group(TickOf(end) % timeGroups)}
}

// ProfileKey returns the key of a profile, given its identity from intake and a hash of that and its content.
func ProfileKey(end int64, identity, hash uint64) Key {
	k := SpanKey(end, span.Fingerprint{Hash: hash, Check: uint16(identity)})
	k.group = profileGroup
	return k
}

// Ticks is a few ranges in rising order, each with its first and last tick. It may have ticks that were never added.
type Ticks [][2]Tick

const mostRanges = 16

// find returns the first range that does not end before t, and whether it has t.
func (ts Ticks) find(t Tick) (int, bool) {
	i := sort.Search(len(ts), func(i int) bool { return ts[i][1] >= t })
	return i, i < len(ts) && ts[i][0] <= t
}

// add joins the two nearest ranges if they touch, or if there are too many.
func (ts Ticks) add(t Tick) Ticks {
	at, found := ts.find(t)
	if found {
		return ts
	}
	gap := func(i int) Tick { return ts[i][0] - ts[i-1][1] }
	for ts = slices.Insert(ts, at, [2]Tick{t, t}); len(ts) > 1; {
		nearest := 1
		for i := 2; i < len(ts); i++ {
			if gap(i) < gap(nearest) {
				nearest = i
			}
		}
		if gap(nearest) > 1 && len(ts) <= mostRanges {
			break
		}
		ts[nearest-1][1] = ts[nearest][1]
		ts = slices.Delete(ts, nearest, nearest+1)
	}
	return ts
}
