package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/clock"
)

// A region's history is a set of blocks, and its block index lists them. A block holds one period: ten minutes, an hour,
// a day or 30 days, counted from the Unix epoch. Its steps are the periods of the level below, or at the lowest level, windows.
//
// A block that has just been made only saves reads. It becomes the only copy when the finer data is deleted: first the
// windows' own records (fold.go), and then one level after another (retention.go). Three rules keep every span counted once:
//
//   - A block has exactly the models that were delivered before its Through. A query adds the later ones from their own sums.
//   - A record goes only when every block over each of its windows has it.
//   - A block goes before its time only if its parent stays, and the same transaction notes that in the parent.
//
// See docs/internals/formats/history.md and journal/history.md.

const day = 24 * time.Hour

// periods has the length of a block at each level.
var periods = [...]time.Duration{10 * time.Minute, time.Hour, day, 30 * day}

// The number of levels. Details have no months, which would be too coarse to compare.
const levels, detailLevels = len(periods), len(periods) - 1

// Block is one entry of a block index.
type Block struct {
	Start time.Time
	Level int
	// Details means that it has profiles and counts by value in place of sums, and only their totals.
	Details bool `json:",omitempty"`
	// It has the models that were delivered before Through, and the joins of the records that end before it.
	Through time.Time
	File    File
	// Coarse has a bit for each step whose own block has been deleted. In a block of details it has all or none.
	Coarse uint32 `json:",omitempty"`
	// Steps lists what the windows' records said. See steps.go.
	Steps []byte `json:",omitempty"`
}

func (b *Block) end() time.Time { return b.Start.Add(periods[b.Level]) }

// step returns the length of the block's steps, or one nanosecond if those are windows.
func (b *Block) step() time.Duration {
	if b.Level == 0 {
		return 1
	}
	return periods[b.Level-1]
}

// bit returns that of Coarse for the step that holds t.
func (b *Block) bit(t time.Time) uint32 {
	if b.Details {
		return math.MaxUint32
	}
	return 1 << (t.Sub(b.Start) / b.step())
}

// coarseAt reports whether nothing finer than the block is left of a time.
func (b *Block) coarseAt(t time.Time) bool { return b.Coarse != 0 && b.Coarse&b.bit(t) != 0 }

// blockID tells a region's blocks apart. A block that is made again keeps it.
type blockID struct {
	details bool
	level   int
	start   int64 // in Unix seconds
}

const blockName = "%t-%d-%d"

func (id blockID) String() string { return fmt.Sprintf(blockName, id.details, id.level, id.start) }

func (id blockID) block() *Block {
	return &Block{Start: time.Unix(id.start, 0).UTC(), Level: id.level, Details: id.details}
}

func idAt(details bool, level int, t time.Time) blockID {
	return blockID{details, level, Floor(t, periods[level]).Unix()}
}

func (b *Block) id() blockID { return blockID{b.Details, b.Level, b.Start.Unix()} }

// blockIndex has a region's blocks by level, each in order of time.
type blockIndex struct {
	sums    [levels][]*Block
	details [detailLevels][]*Block
}

func (m *blockIndex) of(details bool) [][]*Block {
	if details {
		return m.details[:]
	}
	return m.sums[:]
}

// all yields every block.
func (m *blockIndex) all(yield func(*Block) bool) {
	for _, level := range slices.Concat(m.sums[:], m.details[:]) {
		for _, b := range level {
			if !yield(b) {
				return
			}
		}
	}
}

func searchBlocks(blocks []*Block, start int64) (int, bool) {
	return slices.BinarySearchFunc(blocks, start, func(b *Block, start int64) int { return cmp.Compare(b.Start.Unix(), start) })
}

// find returns a block, or nil.
func (m *blockIndex) find(id blockID) *Block {
	if all := m.of(id.details); id.level < len(all) {
		if i, ok := searchBlocks(all[id.level], id.start); ok {
			return all[id.level][i]
		}
	}
	return nil
}

// parent returns the block of which b is a step, or nil.
func (m *blockIndex) parent(b *Block) *Block {
	if b.Level == levels-1 {
		return nil
	}
	return m.find(idAt(b.Details, b.Level+1, b.Start))
}

// shadowed reports whether a block above b answers for its period alone.
func (m *blockIndex) shadowed(b *Block) bool {
	for level := b.Level + 1; level < levels; level++ {
		if above := m.find(idAt(b.Details, level, b.Start)); above != nil && above.coarseAt(b.Start) {
			return true
		}
	}
	return false
}

// overlapping returns the blocks of a level that have any time in [from, to).
func (m *blockIndex) overlapping(details bool, level int, from, to time.Time) []*Block {
	if !from.Before(to) {
		return nil
	}
	blocks := m.of(details)[level]
	blocks = blocks[sort.Search(len(blocks), func(i int) bool { return blocks[i].end().After(from) }):]
	return blocks[:sort.Search(len(blocks), func(i int) bool { return !blocks[i].Start.Before(to) })]
}

// update applies a change of a block's key. Views share the lists, so it copies each before the first change, and notes that in owned.
func (m *blockIndex) update(name string, value []byte, owned map[string]bool) error {
	var id blockID
	if _, err := fmt.Sscanf(name, blockName, &id.details, &id.level, &id.start); err != nil || id.level < 0 || id.level >= len(m.of(id.details)) {
		return errors.New("it names no block")
	}
	list := &m.of(id.details)[id.level]
	if which := (blockID{id.details, id.level, 0}).String(); !owned[which] {
		*list, owned[which] = slices.Clone(*list), true
	}
	i, found := searchBlocks(*list, id.start)
	if found {
		*list = slices.Delete(*list, i, i+1)
	}
	if value == nil {
		return nil
	}
	b := new(Block)
	if err := format.UnwrapJSON(value, b); err != nil {
		return err
	}
	*list = slices.Insert(*list, i, b)
	return nil
}

func (c *change) putBlock(b *Block) { c.put(kindBlock, b.id().String(), b) }

func (c *change) deleteBlock(b *Block) {
	c.delete(kindBlock, b.id().String())
	c.deleteFile(b.File)
}

// stepAt returns the length of the finest step that is kept of a time, or zero if its window is.
func (r *Region) stepAt(t time.Time) time.Duration {
	for level := 1; level < levels && t.Before(r.Horizon.Folded); level++ {
		if b := r.blocks.find(idAt(false, level, t)); b != nil && b.coarseAt(t) {
			return b.step()
		}
	}
	return 0
}

// CoarseRun is a time of which only steps longer than windows are kept.
type CoarseRun struct {
	Start, End time.Time
	Step       time.Duration
}

// CoarseRuns returns, in order, the whole steps of sums that overlap a range and of which nothing finer is kept.
func (r *Region) CoarseRuns(from, to time.Time) (runs []CoarseRun) {
	from, to = clock.Later(from, r.Horizon.Sums), clock.Earlier(to, r.Horizon.Folded)
	for level := levels - 1; level > 0; level-- {
		for _, b := range r.blocks.overlapping(false, level, from, to) {
			for t := clock.Later(b.Start, Floor(from, b.step())); b.Coarse != 0 && t.Before(to) && t.Before(b.end()); t = t.Add(b.step()) {
				if b.coarseAt(t) {
					runs = extend(runs, t, b.step())
				}
			}
		}
	}
	slices.SortFunc(runs, func(a, b CoarseRun) int { return a.Start.Compare(b.Start) })
	return runs
}

func extend(runs []CoarseRun, start time.Time, step time.Duration) []CoarseRun {
	if n := len(runs); n > 0 && runs[n-1].Step == step && runs[n-1].End.Equal(start) {
		runs[n-1].End = start.Add(step)
		return runs
	}
	return append(runs, CoarseRun{start, start.Add(step), step})
}

// CoarseDetails is CoarseRuns for profiles and counts by value.
func (r *Region) CoarseDetails(from, to time.Time) (runs []CoarseRun) {
	from, to = clock.Later(from, r.DetailsFrom()), clock.Earlier(to, r.horizon(true))
	for level := detailLevels - 1; level >= 0; level-- {
		for _, b := range r.blocks.overlapping(true, level, from, to) {
			if !r.replaceable(b) && !b.Start.Before(r.DetailsFrom()) {
				runs = extend(runs, b.Start, periods[level])
			}
		}
	}
	slices.SortFunc(runs, func(a, b CoarseRun) int { return a.Start.Compare(b.Start) })
	return runs
}

// DetailsFrom returns the time before which profiles and counts by value have expired.
func (r *Region) DetailsFrom() time.Time { return r.Horizon.detailsFrom() }

func (h Horizon) detailsFrom() time.Time { return clock.Later(h.Sums, cmp.Or(h.Details, h.Models)) }

// replaceable reports whether finer data has all that a block does.
func (r *Region) replaceable(b *Block) bool {
	switch {
	case b.Level > 0:
		return b.Coarse == 0
	case b.Details:
		return !b.Start.Before(r.horizon(true))
	}
	return !b.Start.Before(r.Horizon.Folded)
}

// outdated reports whether a block has spans that no longer count. Queries then do without it, until it is made again.
// That happens when a model that replays data takes the place of early spans from before a restart.
func (r *Region) outdated(b *Block) bool {
	return slices.ContainsFunc(r.replaying, func(rec *Record) bool {
		return !rec.Start.Before(b.Through) && rec.Oldest.Before(b.end()) && !rec.Newest.Before(b.Start)
	}) && r.replaceable(b)
}

// addend is one file that adds to a region's sums: those of a record's model, or what joins changed.
type addend struct {
	*Record
	joins bool
}

// addends yields those of a record.
func (r *Record) addends(yield func(addend) bool) {
	for i, rec := range [...]*Record{r, r.Joins, r.Ahead} {
		if rec != nil && !yield(addend{rec, i > 0}) {
			return
		}
	}
}

// has reports whether an addend's rows of the block's period are in the block.
func (b *Block) has(a addend) bool {
	if a.joins {
		return a.End.Before(b.Through)
	}
	return a.delivered().Before(b.Through)
}

// lacking yields the blocks that must be made, or made again, before a record's sums or its model can go. One may come several times.
func (r *Region) lacking(rec *Record, details bool) iter.Seq[blockID] {
	first := r.Horizon.Sums
	if details {
		first = r.DetailsFrom()
	}
	return func(yield func(blockID) bool) {
		// An empty window has no rows, but a block must list it.
		if !details && rec.empty() && !rec.Start.Before(first) && !r.lackingAt(addend{Record: rec}, false, rec.Start, yield) {
			return
		}
		for a := range rec.addends {
			var next time.Time
			for share := range r.shares(a.Record, first, a.Newest.Add(1)) {
				if share.Window.Before(next) || details && a.joins {
					continue
				}
				if next = Ceil(share.Window.Add(1), periods[0]); !r.lackingAt(a, details, share.Window, yield) {
					return
				}
			}
		}
	}
}

// lackingAt is lacking for one addend and window. It reports whether yield wants more.
func (r *Region) lackingAt(a addend, details bool, window time.Time, yield func(blockID) bool) bool {
	for level := len(r.blocks.of(details)) - 1; level >= 0; level-- {
		id := idAt(details, level, window)
		b := r.blocks.find(id)
		if (b == nil && level == 0 || b != nil && (!b.has(a) || r.outdated(b))) && !yield(id) {
			return false
		}
		if b != nil && b.coarseAt(window) {
			break
		}
	}
	return true
}

// compacted reports whether blocks have all of a record's sums, or of its details.
func (r *Region) compacted(rec *Record, details bool) bool {
	for range r.lacking(rec, details) {
		return false
	}
	return rec.Newest.Before(r.Next) // later windows do not show yet
}
