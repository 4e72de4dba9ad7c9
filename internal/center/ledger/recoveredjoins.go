package ledger

import (
	"cmp"
	"slices"
	"time"

	"tracefold/internal/base/clock"
	"tracefold/internal/center/mark"
	"tracefold/internal/center/sums"
)

// What joins changed is lost with etcd's data, unless a block has it. Calls are then joined again from the models' ends, but
// must not be added to a block that has them already. That matters for the spans that came late for folded windows.
// So a block that may have such spans says how far calls had been joined, and joins leave out what the models up to there change among themselves.

// lateBlockAfter is how long after its period a block must be made to say that. Windows stay unfolded for longer, so a checkpoint vouches for the joins of any other.
const lateBlockAfter = leastUnfolded / 2

// joinedIn returns the Joined of a block that is made of some covers and r's records.
func (r *Region) joinedIn(b *Block, covers []cover) []byte {
	if b.Through.Sub(b.end()) <= lateBlockAfter {
		return nil
	}
	joined := joinedUpTo{r.Name: b.Start}
	takeIn := func(more joinedUpTo) {
		for name, t := range more {
			joined[name] = clock.Later(joined[name], t)
		}
	}
	for _, rec := range slices.Backward(r.Records) {
		if rec.Progress != nil && rec.joinsSettled().Before(b.Through) {
			takeIn(rec.progress().joined)
			break
		}
	}
	for _, c := range covers { // a recovered one may be ahead of the records
		takeIn(unpackProgress(c.Joined, c.Through).joined)
	}
	return progress{joined: joined}.pack(b.Through)
}

// lateBlock is what a recovery keeps of such a block.
type lateBlock struct {
	Period
	Through time.Time
	Joined  []byte
}

// joinAgainFrom returns the first window whose model's late calls a recovery may have to join again.
func (c *checkpoint) joinAgainFrom(r *Region) time.Time {
	return clock.Later(c.Joined.Add(-r.reach()), c.Horizon.Recovered.Joins)
}

// dropUnevenParents leaves one version of the joins from a time on over each folded window, where it can. The blocks over a window are
// made one by one, so they may have different joins, and what is joined again can make up for only one of them.
// A parent whose steps all have their own blocks can be made again from those, so it goes.
func (r *Region) dropUnevenParents(since time.Time) {
	uneven := func(parent *Block) bool {
		differs := func(b *Block) bool {
			return !b.Through.Equal(parent.Through) && clock.Later(b.Through, parent.Through).After(since)
		}
		for level := range parent.Level {
			if slices.ContainsFunc(r.blocks.overlapping(false, level, parent.Start, parent.end()), differs) {
				return true
			}
		}
		return false
	}
	for level := levels - 1; level > 0; level-- {
		r.blocks.sums[level] = slices.DeleteFunc(r.blocks.sums[level], func(b *Block) bool {
			return r.replaceable(b) && !b.end().After(r.Horizon.Folded) && uneven(b)
		})
	}
}

// findJoins notes which joins the blocks of the folded windows may have. r is the region as it will be once it has taken in the checkpoint.
func (c *recovery) findJoins(r *Region, saved *checkpoint) {
	c.Joined, c.Joins, c.Late = saved.Joined, saved.joinAgainFrom(r), nil
	note := func(b *Block) {
		switch {
		case b.Details || b.end().After(r.Horizon.Folded):
		case b.Joined == nil:
			c.Joins = clock.Later(c.Joins, b.Through)
		default:
			c.Late = append(c.Late, lateBlock{Period{b.Start, b.end()}, b.Through, b.Joined})
		}
	}
	for b := range r.blocks.all {
		note(b)
	}
	// A block that the checkpoint lists may be missing. If its time shows as lost, it is taken back should it turn up, with joins
	// that are unknown now. If other blocks answer for its time, as when it was left to its parent since, it never counts again.
	for id, through := range saved.blocks() {
		b := id.block()
		if taken := r.blocks.find(id); (taken == nil || taken.Through.Before(through) || r.standsIn(taken)) && r.awaits(b) {
			b.Through = through
			note(b)
		}
	}
	c.Late = slices.DeleteFunc(c.Late, func(b lateBlock) bool { return !b.Through.After(c.Joins) })
	slices.SortFunc(c.Late, func(a, b lateBlock) int {
		return cmp.Or(b.Through.Compare(a.Through), a.From.Compare(b.From), a.To.Compare(b.To))
	})
}

// firstCame returns the window with which a model came before the ledger was lost.
func (r *Record) firstCame() time.Time { return cmp.Or(r.Counted, r.delivered()) }

// mayHaveJoins reports whether recovered blocks may have the joins of a model's spans in a window, and do not say which.
func (c *recovery) mayHaveJoins(rec *Record, window time.Time) bool {
	return window.Before(c.Windows) && rec.firstCame().Before(c.Joins)
}

// lateAt returns the place in Late of the block over a window that has the most joins, or -1.
func (c *recovery) lateAt(window time.Time) int {
	return slices.IndexFunc(c.Late, func(b lateBlock) bool { return !window.Before(b.From) && window.Before(b.To) })
}

// filedJoins gathers, for each of a recovery's late blocks, the parties of a step that had been joined when it was made.
type filedJoins []filedIn

type filedIn struct {
	sums.Filed
	Period
	joined joinedUpTo
	needed bool // one of those is the region's own, and has spans in the block
}

func (c *recovery) filed() (all filedJoins) {
	for i, b := range c.Late {
		covers := func(window time.Time) bool { return c.lateAt(window) == i }
		all = append(all, filedIn{Filed: sums.Filed{Parties: map[*sums.Party]bool{}, Covers: covers}, Period: b.Period, joined: unpackProgress(b.Joined, b.Through).joined})
	}
	return all
}

func (all filedJoins) add(p *sums.Party, region string, rec *Record) {
	for i := range all {
		if f := &all[i]; rec.firstCame().Before(f.joined[region]) {
			f.Parties[p] = true
			f.needed = f.needed || p.Region == "" && rec.Oldest.Before(f.To) && !rec.Newest.Before(f.From)
		}
	}
}

func (all filedJoins) needed() (filed []sums.Filed) {
	for _, f := range all {
		if f.needed {
			filed = append(filed, f.Filed)
		}
	}
	return filed
}

// unrecoveredJoins returns the windows in a range with late spans of which a recovered block may have only some joins.
// A block does not say which answers to asks had come, and a longer block over the same window may have fewer joins.
func (r *Region) unrecoveredJoins(from, to time.Time) (runs []Range) {
	c := &r.Horizon.Recovered
	if to = clock.Earlier(to, c.Windows); !from.Before(to) {
		return nil
	}
	first, last := c.Joined.Add(-r.reach()), clock.Later(c.Joins, c.Hosts)
	if len(c.Late) > 0 {
		last = clock.Later(last, c.Late[0].Through)
	}
	for _, rec := range slices.Concat(within(r.Records, first, last), r.seconds) {
		if !rec.HasEnds() || rec.delivered().Before(first) {
			continue
		}
		for share := range r.shares(rec, from, to) {
			i := c.lateAt(share.Window)
			if c.mayHaveJoins(rec, share.Window) || rec.firstCame().Before(c.Hosts) || i >= 0 && rec.firstCame().Add(rec.Length).Before(c.Late[i].Through) {
				runs = append(runs, r.marked(share.Window, share.Window.Add(rec.Length), mark.JoinsLost.Reason()))
			}
		}
	}
	return runs
}
