package ledger

import (
	"iter"
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// A rule reads what each delivery brought, which is a window's worth while traffic is steady, however late its spans are.
// Joins are filed on the newest record, though, so after a cut one record has those of many deliveries. Turns deals them out again.

// Turns says with which of a region's windows each change to its calls counts.
type Turns struct {
	r     *Region
	slack time.Duration
}

// Turns returns those of r. Deliveries that are within slack of each other are taken to have come together.
func (r *Region) Turns(slack time.Duration) Turns { return Turns{r, slack} }

// BacklogStart returns the start of the run of windows, up to one, whose joins had to wait for a later record.
func (t Turns) BacklogStart(window time.Time) time.Time {
	for _, p := range slices.Backward(slices.Collect(t.filed(window.Add(-partsLast), time.Time{}))) {
		if p.From.Before(clock.Earlier(window, p.Joins.Start)) && !p.To.Before(window) {
			window = p.From
		}
	}
	return window
}

// turn returns the window with which the part's joins for a window count. Each of its windows has
// its own. Those for the windows just before it count with its last ones, which still lack as much.
func (p JoinsPart) turn(window time.Time) time.Time {
	length := p.To.Sub(p.From)
	into := min(window.Sub(p.From), length-p.Joins.Length)
	return Floor(p.From.Add((into%length+length)%length), p.Joins.Length)
}

// ofAhead is turn, for what was joined ahead of a record. If several windows then came together, it counts with their last ones.
func (t Turns) ofAhead(ahead *Record) func(window time.Time) time.Time {
	var length time.Duration
	after := t.r.Records[firstAfter(t.r.Records, ahead.End):]
	for _, rec := range after {
		if rec.Lost != "" || rec.End.Sub(ahead.End) > partsLast || rec.AppliedAt.Sub(after[0].AppliedAt) > t.slack {
			break
		}
		length = rec.End.Sub(ahead.End)
	}
	return func(window time.Time) time.Time {
		return clock.Later(clock.Earlier(window, ahead.Start).Add(length), ahead.End)
	}
}

// Brought is Region.Brought, with the joins whose turn is in [first, end).
func (t Turns) Brought(first, end, from, to time.Time) []Piece {
	pieces := slices.DeleteFunc(t.r.Brought(first, end, from, to), func(p Piece) bool {
		host := t.r.Record(p.Record.Start)
		return host != nil && (host.Joins == p.Record || host.Ahead == p.Record)
	})
	for host := range t.hosts(first.Add(-partsLast - t.r.Length)) {
		if host.Ahead != nil && host.End.Before(end) {
			pieces = t.add(pieces, host.Ahead, t.ofAhead(host.Ahead), first, end, from, to)
		}
	}
	return append(pieces, t.Joins(Sighting{}, first, end, from, to)...)
}

// Joins is Brought, with only the joins that were filed after a sighting.
func (t Turns) Joins(then Sighting, first, end, from, to time.Time) (pieces []Piece) {
	for p := range t.filed(clock.Later(first, then.Next.Add(-1)), then.Filed) {
		if p.From.Before(end) && p.To.After(first) {
			pieces = t.add(pieces, p.Joins, p.turn, first, end, from, to)
		}
	}
	return pieces
}

// First returns the first turn of the joins that were filed after a sighting, or else Next.
func (t Turns) First(then Sighting) time.Time {
	first := t.r.Next
	for p := range t.filed(then.Next.Add(-1), then.Filed) {
		for share := range t.r.shares(p.Joins, p.Joins.Oldest, t.r.Next) {
			first = clock.Earlier(first, p.turn(share.Window))
		}
	}
	return first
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
	return append(pieces, Piece{joins.Sums, joins, windows})
}
