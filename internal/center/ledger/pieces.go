package ledger

import (
	"encoding/binary"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/base/codec"
)

// Piece is the part of a sums file that belongs in an answer.
type Piece struct {
	Sums    File
	Record  *Record // nil for a block
	OfJoins bool    // the Record has what joins changed

	// A block answers for [From, To): with its totals, or if ByStep is set, with the steps that start in that range.
	From, To time.Time
	ByStep   bool
	Step     time.Duration // the length of a block's steps, or of its windows if it has those

	windows []time.Time // of a Record; sorted
	steps   []time.Time // the Date of each of those, or nil if those are the same
}

// Keep reports whether the file's rows of a window, or of a step, belong in the answer.
func (p *Piece) Keep(window time.Time) bool {
	if p.Record == nil {
		return !p.ByStep || !window.Before(p.From) && window.Before(p.To)
	}
	_, ok := slices.BinarySearchFunc(p.windows, window, time.Time.Compare)
	return ok
}

// Date returns the time at which the rows of a kept window count. That is the window's start, unless they came
// so late that only a longer step is kept of that time. They then count at its start, as they will once a block has them.
func (p *Piece) Date(window time.Time) time.Time {
	if p.steps == nil {
		return window
	}
	i, _ := slices.BinarySearchFunc(p.windows, window, time.Time.Compare)
	return p.steps[i]
}

// Windows returns the windows to keep of a record's piece, in order.
func (p *Piece) Windows() []time.Time { return p.windows }

// AppendKey appends bytes that only pieces with the same rows have.
func (p *Piece) AppendKey(key []byte) []byte {
	times := slices.Concat(p.windows, p.steps)
	if p.ByStep {
		times = []time.Time{p.From, p.To}
	}
	key = binary.AppendUvarint(codec.AppendBytes(key, p.Sums.Name), uint64(len(times)))
	for _, t := range times {
		key = binary.AppendVarint(key, t.UnixNano())
	}
	return key
}

// Pieces returns the sums that add up to the windows shown in an aligned range, with every span in exactly one.
// Their rows tell steps of some length apart, as far as those are kept: a step of 0 is the whole range, and one of 1 is a window.
// With a step of 1, only folded windows come from blocks. A block always has what joins changed.
func (r *Region) Pieces(from, to time.Time, step time.Duration) []Piece {
	inBlocks := to
	if step == 1 {
		inBlocks = clock.Earlier(to, r.Horizon.Folded)
	}
	return r.around(planner{Region: r, step: step}.plan(from, inBlocks), from, to, time.Time{})
}

// JoinedPieces is Pieces with what joins have changed: the calls between models, and which spans are nested. It uses blocks for any step.
func (r *Region) JoinedPieces(from, to time.Time, step time.Duration) []Piece {
	return r.around(planner{Region: r, step: step}.plan(from, to), from, to, r.Next.Add(1))
}

// RecordPieces is JoinedPieces without blocks, so its pieces stay the same while those are made.
// It reports false if some of the range's windows have no records any more.
func (r *Region) RecordPieces(from, to time.Time) ([]Piece, bool) {
	if from.Before(r.Horizon.Folded) {
		return nil, false
	}
	return r.around(nil, from, to, r.Next.Add(1)), true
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

// DetailPieces is Pieces for profiles and counts by value, in a range from AlignDetails. A piece is a block of details, or else its Record's model.
func (r *Region) DetailPieces(from, to time.Time, step time.Duration) []Piece {
	from = clock.Later(from, r.DetailsFrom())
	pieces := r.around(planner{Region: r, details: true, step: step}.plan(from, to), from, to, time.Time{})
	return slices.DeleteFunc(pieces, func(p Piece) bool { return p.Record != nil && p.Record.Model.Name == "" })
}

// Brought returns what the models of the windows in [first, end) add to the windows shown
// in an aligned range. That includes what was joined while each was the newest, or Ahead of it, and second models.
func (r *Region) Brought(first, end, from, to time.Time) (pieces []Piece) {
	add := func(rec *Record, ofJoins bool) {
		var windows []time.Time
		for share := range r.shares(rec, from, to) {
			windows = append(windows, share.Window)
		}
		if len(windows) > 0 {
			pieces = append(pieces, Piece{Sums: rec.Sums, Record: rec, OfJoins: ofJoins, windows: windows})
		}
	}
	for _, rec := range r.Records[firstAfter(r.Records, first):firstAfter(r.Records, clock.Later(first, end))] {
		if rec.Merged != nil { // it no longer tells its models apart
			continue
		}
		if add(rec, false); rec.Joins != nil {
			add(rec.Joins, true)
		}
	}
	for _, rec := range r.Records[firstAfter(r.Records, first.Add(-1)):] {
		if rec.Ahead != nil && rec.End.Before(end) {
			add(rec.Ahead, true)
		}
	}
	for _, rec := range r.seconds {
		if !rec.With.Before(first) && rec.With.Before(end) {
			add(rec, false)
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

// Holding returns the records whose models are kept and have data for a window
// in [from, to), whether or not that window is shown.
func (r *Region) Holding(from, to time.Time) (records []*Record) {
	for _, rec := range r.touching(from, to) {
		for range rec.Shares(from, to) {
			if rec.Model.Name != "" {
				records = append(records, rec)
			}
			break
		}
	}
	return records
}
