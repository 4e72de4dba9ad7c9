package ledger

import (
	"iter"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A rule reads what each delivery brought, which is a window's worth while traffic is steady, however late its spans are.
// Joins are filed on the newest record, though, so around a cut one record has those of many deliveries. Turns deals them out again:
// each counts with the window with which it would have been made on time. See sums.Portion.

// Turns says with which of a region's windows each change to its calls counts.
type Turns struct {
	r        *Region
	patience time.Duration
	apart    time.Duration
}

// Turns returns those of r, which is overdue once its next window is older than patience, for a rule whose runs are at most so far apart.
func (r *Region) Turns(patience, apart time.Duration) Turns { return Turns{r, patience, apart} }

// turn returns the window with which the part's joins for a window count.
func (p JoinsPart) turn(window time.Time) time.Time {
	return clock.Later(p.From, clock.Earlier(window.Add(p.Late), p.To.Add(-p.Joins.Length)))
}

// Brought is Region.Brought, with the joins whose turn is in [first, end).
func (t Turns) Brought(first, end, from, to time.Time) []Piece {
	return t.Unshown(Sighting{}, first, end, from, to)
}

// Unshown is Brought, without the joins that Since had before their turn, up to a sighting.
func (t Turns) Unshown(then Sighting, first, end, from, to time.Time) []Piece {
	pieces := slices.DeleteFunc(t.r.Brought(first, end, from, to), func(p Piece) bool {
		host := t.r.Record(p.Record.Start)
		return host != nil && host.Joins == p.Record
	})
	return append(pieces, t.joins(then, first, end, from, to)...)
}

// Joins is Brought, with only the records' Joins.
func (t Turns) Joins(first, end, from, to time.Time) []Piece {
	return t.joins(Sighting{}, first, end, from, to)
}

func (t Turns) joins(then Sighting, first, end, from, to time.Time) (pieces []Piece) {
	for p := range t.due(first, end) {
		before := end
		if t.shown(p, then) {
			before = clock.Earlier(end, p.Joins.End)
		}
		pieces = t.add(pieces, p.Joins, p.turn, first, before, from, to)
	}
	return pieces
}

// Shown reports whether Unshown leaves out anything.
func (t Turns) Shown(then Sighting, first, end time.Time) bool {
	for p := range t.due(first, end) {
		if t.shown(p, then) {
			return true
		}
	}
	return false
}

// shown reports whether a run before a sighting is sure to have had a part ahead of its turn.
// Only a run that finds no new window of an overdue region takes such parts. Runs come a window apart, so
// the host must have been the newest window for the run before the part was filed, and for the one after.
func (t Turns) shown(p JoinsPart, then Sighting) bool {
	filed := p.Joins.AppliedAt
	if !p.To.After(p.Joins.End) || filed.After(then.Filed) || filed.Sub(p.Joins.End) <= t.patience {
		return false
	}
	newest := func(at time.Time) bool { return t.r.NextAt(at).Equal(p.Joins.End) }
	return newest(filed.Add(-t.apart)) && (then.Next.Equal(p.Joins.End) || newest(filed.Add(t.apart)))
}

// due yields the parts that may have a turn in [first, end).
func (t Turns) due(first, end time.Time) iter.Seq[JoinsPart] {
	return func(yield func(JoinsPart) bool) {
		for p := range t.filed(first.Add(-partsLast), time.Time{}) {
			if p.From.Before(end) && p.To.After(first) && !yield(p) {
				return
			}
		}
	}
}

// Since is Joins, with only those that were filed after a sighting. Those whose turn the region has yet to reach count with its newest window.
func (t Turns) Since(then Sighting, first, end, from, to time.Time) (pieces []Piece) {
	for p := range t.filed(then.Next.Add(-1), then.Filed) {
		pieces = t.add(pieces, p.Joins, t.byNow(p), first, end, from, to)
	}
	return pieces
}

// First returns the first turn of the joins that were filed after a sighting, as Since has it, or else Next.
func (t Turns) First(then Sighting) time.Time {
	first := t.r.Next
	for p := range t.filed(then.Next.Add(-1), then.Filed) {
		for share := range t.r.shares(p.Joins, p.Joins.Oldest, t.r.Next) {
			first = clock.Earlier(first, t.byNow(p)(share.Window))
		}
	}
	return first
}

func (t Turns) byNow(p JoinsPart) func(window time.Time) time.Time {
	return func(window time.Time) time.Time { return clock.Earlier(p.turn(window), t.r.Next.Add(-t.r.Length)) }
}

// hosts yields the records from a time on. One that is merged no longer tells its deliveries apart.
func (t Turns) hosts(since time.Time) iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for _, rec := range t.r.Records[firstAfter(t.r.Records, since):] {
			if rec.Merged == nil && !yield(rec) {
				return
			}
		}
	}
}

// filed yields the parts on the records from one time on that were filed after another.
func (t Turns) filed(since, after time.Time) iter.Seq[JoinsPart] {
	return func(yield func(JoinsPart) bool) {
		for host := range t.hosts(since) {
			for _, p := range host.Joins.parts() {
				if (after.IsZero() || p.Joins.AppliedAt.After(after)) && !yield(p) {
					return
				}
			}
		}
	}
}

func (t Turns) add(pieces []Piece, joins *Record, turn func(time.Time) time.Time, first, end, from, to time.Time) []Piece {
	var windows []time.Time
	for share := range t.r.shares(joins, from, to) {
		if at := turn(share.Window); !at.Before(first) && at.Before(end) {
			windows = append(windows, share.Window)
		}
	}
	if len(windows) == 0 {
		return pieces
	}
	return append(pieces, Piece{Sums: joins.Sums, Record: joins, OfJoins: true, windows: windows})
}
