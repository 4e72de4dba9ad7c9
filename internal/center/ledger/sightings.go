package ledger

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/node/coord"
)

// A record's AppliedAt is taken before its write, which can be slow, and a join that finds nothing leaves no time at all.
// So each node notes when it first saw a change, since from then on every node's answers had it.
// The notes travel in the region's Pulse, for nodes that were away.

// maxSightings bounds what a Pulse holds.
const maxSightings = 64

// Sighting is how far a region had come by some time.
type Sighting struct {
	At   time.Time `json:"at"`
	Rev  int64     `json:"rev"` // of the View
	Next time.Time `json:"next"`
	// Joined is the furthest that View.Joined has been. That goes back whenever a new window finds parents in earlier ones.
	// Filed is the AppliedAt of the newest Joins.
	Joined time.Time `json:"joined"`
	Filed  time.Time `json:"filed,omitzero"`
}

func (s Sighting) sameState(o Sighting) bool {
	return s.Next.Equal(o.Next) && s.Joined.Equal(o.Joined) && s.Filed.Equal(o.Filed)
}

// noteSightings gives a new View those of the one before, those of other nodes, and its own.
func (v *View) noteSightings(before *View, now time.Time) {
	v.sightings = map[string][]Sighting{}
	for _, r := range v.Regions {
		all := slices.Clone(before.sightings[r.Name])
		if r.Heartbeat != nil {
			all = append(all, r.Heartbeat.Sightings...)
		}
		if v.rev != before.rev || len(all) == 0 {
			all = append(all, Sighting{now, v.rev, r.Next, v.Joined(r), r.lastFiled()})
		}
		all = slices.DeleteFunc(all, func(s Sighting) bool { return s.Rev > v.rev }) // of a history that etcd has lost
		slices.SortFunc(all, func(a, b Sighting) int { return cmp.Compare(a.Rev, b.Rev) })
		for i := len(all) - 1; i > 0; i-- {
			all[i-1].At = clock.Earlier(all[i-1].At, all[i].At)
		}
		for i := 1; i < len(all); i++ {
			all[i].Joined = clock.Earlier(clock.Later(all[i].Joined, all[i-1].Joined), all[i].Next)
		}
		all = slices.CompactFunc(all, Sighting.sameState)
		for len(all) > maxSightings || len(all) > 1 && now.Sub(all[1].At) > 3*r.Length {
			all = all[1:]
		}
		v.sightings[r.Name] = all
	}
}

// saveSightings brings the Pulse of a silent region up to date. A node that starts would take what came after it for new.
func (l *Ledger) saveSightings(ctx context.Context, r *Region, fence coord.Cond) (more bool, _ error) {
	last := func(all []Sighting) []Sighting { return all[max(len(all)-1, 0):] }
	own := l.Cached().sightings[r.Name]
	if !r.silent() || slices.EqualFunc(last(r.Heartbeat.Sightings), last(own), Sighting.sameState) {
		return false, nil
	}
	pulse, k := *r.Heartbeat, key(r.Name, kindHeartbeat, "")
	pulse.Sightings = own
	_, err := l.cluster.Txn(ctx, []coord.Cond{fence, coord.Unchanged(k, r.pulseRev)}, coord.Put(k, format.WrapJSON(pulse)))
	return false, err
}

func (r *Region) lastFiled() (last time.Time) {
	for _, rec := range slices.Backward(r.Records) {
		if rec.Joins != nil {
			last = clock.Later(last, rec.Joins.AppliedAt)
		}
		if rec.Lost == "" {
			break
		}
	}
	return last
}

// Moment is a time, and the revision of the View that an answer had then.
type Moment struct {
	At  time.Time
	Rev int64
}

// AnyRev is the Rev of a Moment of which only the time is known.
const AnyRev = math.MaxInt64

// Moment returns that of an answer from v.
func (v *View) Moment(now time.Time) Moment { return Moment{now, v.rev} }

// Seen returns how far a region had come at a moment. Its Joined takes in the windows that were
// delivered while joins were overdue, which they are for a window that is older than patience. So it never goes back.
// For over three windows ago, the times in the records stand in.
func (v *View) Seen(r *Region, m Moment, patience time.Duration) Sighting {
	all, next := v.sightings[r.Name], r.NextAt(m.At)
	seen, waived := Sighting{Next: next, Joined: next, Filed: m.At}, r.First
	if len(all) > 0 && m.At.Sub(all[0].Joined) <= patience {
		seen.Joined = clock.Earlier(next, all[0].Joined)
	}
	for i, s := range all {
		if s.Rev > m.Rev || s.At.After(m.At) && m.Rev == AnyRev {
			break
		}
		until := m.At
		if i+1 < len(all) {
			until = clock.Earlier(until, all[i+1].At)
		}
		if seen = s; until.Sub(s.Joined) > patience {
			waived = clock.Later(waived, s.Next)
		}
	}
	seen.Next = clock.Later(seen.Next, r.First) // it may have been yet to deliver
	seen.Joined = clock.Earlier(clock.Later(seen.Joined, waived), seen.Next)
	return seen
}
