package ledger

import (
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/clock"
)

// cover is a part of a range that one block answers for.
type cover struct {
	*Block
	from, to time.Time
	byStep   bool
}

// coverAt returns the block that answers for a time, or nil.
func coverAt(covers []cover, t time.Time) *Block {
	i := sort.Search(len(covers), func(i int) bool { return covers[i].to.After(t) })
	if i == len(covers) || covers[i].from.After(t) {
		return nil
	}
	return covers[i].Block
}

// planner chooses the blocks for a range. It starts at the highest level, and leaves to the next what a block cannot give cheaply.
// It looks only at blocks in the range, and of those below a block that it takes, at none.
type planner struct {
	*Region
	details bool
	// step is that of the answer: 0 for one total, and 1 for each window.
	step time.Duration
	// remade, if set, is the block that is being made again. Its steps come from the level below if they can, which is newer.
	remade *Block

	covers []cover // in order
}

// plan returns the covers for the windows, and the coarse steps, that start in [from, to).
func (p planner) plan(from, to time.Time) []cover {
	p.planLevel(len(p.blocks.of(p.details))-1, from, clock.Earlier(to, p.Next))
	return p.covers
}

func (p *planner) planLevel(level int, from, to time.Time) {
	if level < 0 {
		return
	}
	done := from
	for _, b := range p.blocks.overlapping(p.details, level, from, to) {
		p.choose(b, clock.Later(from, b.Start), clock.Earlier(to, b.end()), func(c cover) {
			if n := len(p.covers); n > 0 && p.covers[n-1].Block == b && p.covers[n-1].to.Equal(c.from) {
				p.covers[n-1].to = c.to
			} else {
				p.planLevel(level-1, done, c.from)
				p.covers = append(p.covers, c)
			}
			done = c.to
		})
	}
	p.planLevel(level-1, done, to)
}

// choose calls take, in order, with what a block is to answer of a range within it.
func (p *planner) choose(b *Block, from, to time.Time, take func(cover)) {
	shown := clock.Later(from, p.Horizon.Sums)
	if b.Details {
		shown = clock.Later(from, p.DetailsFrom())
	}
	whole := shown.Equal(b.Start) && to.Equal(b.end())
	switch {
	case p.outdated(b), b == p.remade && b.Level > 0 && b.Coarse == 0:
	case whole && (p.step%periods[b.Level] == 0 && !p.uneven(b.Start, b.end()) || b.Details && !p.replaceable(b)):
		take(cover{b, from, to, false})
	case b.Details:
	case b.Level == 0:
		if whole || !p.replaceable(b) && shown.Before(to) {
			for _, run := range without([]*Record{{Start: shown, End: to}}, overlapping(p.hidden, shown, to)) {
				take(cover{b, run.Start, run.End, true})
			}
		}
	default:
		// Reading any step decodes them all, so for a few the blocks below are cheaper.
		step := b.step()
		cheap := b != p.remade && p.step%step == 0 && 2*to.Sub(shown) > periods[b.Level]
		for t := Ceil(from, step); t.Before(to); t = t.Add(step) {
			end := t.Add(step)
			if hidden := recordAt(p.hidden, t); hidden != nil && !hidden.End.Before(end) {
				continue
			}
			if b.coarseAt(t) && end.After(shown) || cheap && !t.Before(shown) && !end.After(to) && !p.uneven(t, end) {
				take(cover{b, t, end, true})
			}
		}
	}
}

// uneven reports whether queries treat some windows of a period otherwise than the rest, so that one total cannot stand for them.
// They hide a dropped key in the windows before some time, and may leave lost windows out.
func (r *Region) uneven(from, to time.Time) bool {
	for _, lacked := range r.dropped {
		if lacked.After(from) && lacked.Before(to) {
			return true
		}
	}
	return len(overlapping(r.hidden, from, to)) > 0
}

// touching returns the records, of those that count, that may have data for [from, to).
func (r *Region) touching(from, to time.Time) []*Record {
	records := within(r.Records, from.Add(-r.reachAhead), to.Add(r.reachBack))
	return append(slices.Clip(records), r.seconds...)
}

// around returns the pieces of some covers of a range, and then the records' pieces that those lack.
// It takes the joins of the records that end before a time.
func (r *Region) around(covers []cover, from, to, joinsBefore time.Time) (pieces []Piece) {
	for _, c := range covers {
		pieces = append(pieces, Piece{Sums: c.File, ByStep: c.byStep, From: c.from, To: c.to, Step: max(c.step(), r.windowLengthAt(c.from))})
	}
	for _, rec := range r.touching(from, to) {
		for a := range rec.addends {
			if a.joins && !a.came.Before(joinsBefore) {
				continue
			}
			var windows []time.Time
			for share := range a.Shares(from, to) {
				if !r.inBlock(coverAt(covers, share.Window), a, share.Window) && r.Shows(share.Window) && r.Adds(a.Record, share.Window) {
					windows = append(windows, share.Window)
				}
			}
			if len(windows) > 0 {
				pieces = append(pieces, Piece{Sums: a.Sums, Record: a.Record, OfJoins: a.joins, windows: windows, steps: r.stepsOf(windows)})
			}
		}
	}
	return pieces
}

// stepsOf returns the start of the finest step that is kept of each of some windows, or nil if none is folded.
func (r *Region) stepsOf(windows []time.Time) (steps []time.Time) {
	for i := 0; i < len(windows) && windows[0].Before(r.Horizon.Folded); i++ {
		steps = append(steps, Floor(windows[i], max(r.stepAt(windows[i]), 1)))
	}
	return steps
}
