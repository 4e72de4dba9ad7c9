package ledger

import (
	"slices"
	"time"

	"tracefold/internal/base/clock"
)

// rollupLengths are the lengths of roll-ups, the longest first.
var rollupLengths = []time.Duration{time.Hour, 10 * time.Minute}

// Piece is the part of a sums file that belongs in an answer.
type Piece struct {
	Sums   File
	Record *Record // nil for a roll-up

	windows []time.Time // sorted; nil for a roll-up
}

// Keep reports whether the file's rows of a window belong in the answer.
func (p *Piece) Keep(window time.Time) bool {
	_, ok := slices.BinarySearchFunc(p.windows, window, time.Time.Compare)
	return ok || p.Record == nil
}

// Windows returns the windows to keep of a record's piece, in order.
func (p *Piece) Windows() []time.Time { return p.windows }

// Pieces returns the sums that add up to the windows shown in an aligned range,
// with every span in exactly one. It uses the roll-ups whose length divides
// step: all of them if step is 0, and none if it is 1.
func (r *Region) Pieces(from, to time.Time, step time.Duration) []Piece {
	return r.pieces(from, to, step, time.Time{})
}

// JoinedPieces is Pieces with what joins have changed: the calls between models, and which spans are nested.
func (r *Region) JoinedPieces(from, to time.Time, step time.Duration) []Piece {
	return r.pieces(from, to, step, r.Next.Add(1))
}

// EarlyPieces returns what the delivered models and their joins have of those windows of an aligned range that are still to come.
func (r *Region) EarlyPieces(from, to time.Time) []Piece {
	if from = clock.Later(from, r.Next); !from.Before(to) {
		return nil
	}
	later := *r
	later.Next = to
	return later.around(nil, from, to, r.Next.Add(1))
}

// ProfilePieces is Pieces for profiles. A piece is a roll-up of them, or else its Record's model.
func (r *Region) ProfilePieces(from, to time.Time) []Piece {
	from = clock.Later(from, r.horizon(true))
	pieces := r.around(r.cover(from, to, 0, true), from, to, time.Time{})
	return slices.DeleteFunc(pieces, func(p Piece) bool { return p.Record != nil && p.Record.Model.Name == "" })
}

// Brought returns what the models of the windows in [first, end) add to the windows shown
// in an aligned range. That includes what was joined while each was the newest, or Ahead of it, and second models.
func (r *Region) Brought(first, end, from, to time.Time) (pieces []Piece) {
	add := func(rec *Record) {
		var windows []time.Time
		for share := range r.shares(rec, from, to) {
			windows = append(windows, share.Window)
		}
		if len(windows) > 0 {
			pieces = append(pieces, Piece{rec.Sums, rec, windows})
		}
	}
	for _, rec := range r.Records[firstAfter(r.Records, first):firstAfter(r.Records, clock.Later(first, end))] {
		if rec.Merged != nil { // it no longer tells its models apart
			continue
		}
		if add(rec); rec.Joins != nil {
			add(rec.Joins)
		}
	}
	for _, rec := range r.Records[firstAfter(r.Records, first.Add(-1)):] {
		if rec.Ahead != nil && rec.End.Before(end) {
			add(rec.Ahead)
		}
	}
	for _, rec := range r.seconds {
		if !rec.With.Before(first) && rec.With.Before(end) {
			add(rec)
		}
	}
	return pieces
}

// NextAt returns what Next was at an earlier time.
func (r *Region) NextAt(t time.Time) time.Time {
	next := r.Next
	for _, rec := range slices.Backward(r.Records) {
		if rec.Lost == "" && !rec.AppliedAt.After(t) {
			break
		}
		next = rec.Start
	}
	return next
}

// horizon returns the time before which the sums, or the models, have expired.
func (r *Region) horizon(models bool) time.Time {
	if models {
		return clock.Later(r.Horizon.Sums, clock.Later(r.Horizon.Models, r.mergedTo()))
	}
	return r.Horizon.Sums
}

// pieces adds the Joins of the records that end before joinsBefore.
func (r *Region) pieces(from, to time.Time, step time.Duration, joinsBefore time.Time) []Piece {
	return r.around(r.cover(from, to, step, false), from, to, joinsBefore)
}

// around returns some roll-ups of a range, and the records' pieces that they lack.
func (r *Region) around(rollups []*Rollup, from, to, joinsBefore time.Time) []Piece {
	var pieces []Piece
	for _, u := range rollups {
		pieces = append(pieces, Piece{Sums: u.Sums})
	}
	add := func(rec *Record, settled time.Time) { // it is in the roll-ups through any later time
		var windows []time.Time
		for share := range r.shares(rec, from, to) {
			i, found := slices.BinarySearchFunc(rollups, share.Window, (*Rollup).compare)
			if rolledUp := found && settled.Before(rollups[i].Through); !rolledUp {
				windows = append(windows, share.Window)
			}
		}
		if len(windows) > 0 {
			pieces = append(pieces, Piece{rec.Sums, rec, windows})
		}
	}
	for _, rec := range r.models {
		add(rec, rec.delivered())
		for _, joins := range [...]*Record{rec.Joins, rec.Ahead} {
			if joins != nil && rec.End.Before(joinsBefore) {
				add(joins, rec.joinsSettled())
			}
		}
	}
	return pieces
}

// Holding returns the records whose models are kept and have data for a window
// in [from, to), whether or not that window is shown.
func (r *Region) Holding(from, to time.Time) (records []*Record) {
	for _, rec := range r.models {
		for range rec.Shares(from, to) {
			if rec.Model.Name != "" {
				records = append(records, rec)
			}
			break
		}
	}
	return records
}

// cover returns, in order, the fewest roll-ups that cover the most of a range.
func (r *Region) cover(from, to time.Time, step time.Duration, profiles bool) []*Rollup {
	from, to = clock.Later(from, r.horizon(profiles)), clock.Earlier(to, r.Next)
	var all, chosen []*Rollup
	for _, u := range r.rollups {
		if u.Profiles == profiles && !u.TooLarge && step%u.Length == 0 && !u.Start.Before(from) && !u.end().After(to) && !r.outdated(u) && !r.spansADrop(u) {
			all = append(all, u)
		}
	}
	slices.SortFunc(all, func(a, b *Rollup) int {
		if a.Start.Equal(b.Start) {
			return int(b.Length/time.Second - a.Length/time.Second)
		}
		return a.Start.Compare(b.Start)
	})
	for _, u := range all {
		if !u.Start.Before(from) {
			chosen, from = append(chosen, u), u.end()
		}
	}
	return chosen
}

// spansADrop reports whether only some of a roll-up's windows may have a dropped key. Its rows have one time, so queries would hide it in all.
func (r *Region) spansADrop(u *Rollup) bool {
	for _, from := range r.dropped {
		if from.After(u.Start) && from.Before(u.end()) {
			return true
		}
	}
	return false
}

// compare is 0 if u covers t.
func (u *Rollup) compare(t time.Time) int {
	switch {
	case u.Start.After(t):
		return 1
	case u.end().After(t):
		return 0
	}
	return -1
}
