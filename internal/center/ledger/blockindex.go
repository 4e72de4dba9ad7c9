package ledger

import (
	"cmp"
	"errors"
	"fmt"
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
	// Came spans the windows with which those came that have any data for it.
	Came Period `json:",omitzero"`
	// Joined is how far calls had been joined by the last of those records, if the block was made long after its period. See recoveredjoins.go.
	Joined []byte `json:",omitempty"`
	File   File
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

// outdated reports whether a block no longer agrees with the models that count. Queries then do without it, until it is made again.
// That happens when one model takes the place of another, or one that replays data the place of early spans from before a restart.
// It never happens to the only copy of some sums, as the models in that can no longer be replaced; see Region.fixed.
func (r *Region) outdated(b *Block) bool {
	if !r.replaceable(b) {
		return b.Details && r.replacedSince(b)
	}
	return r.replacedSince(b) || slices.ContainsFunc(r.replaying, func(rec *Record) bool { return !rec.Start.Before(b.Through) && rec.reaches(b) })
}

// reaches reports whether r, which may be nil, can have data for a block's period.
func (r *Record) reaches(b *Block) bool {
	return r != nil && r.Oldest.Before(b.end()) && !r.Newest.Before(b.Start)
}
