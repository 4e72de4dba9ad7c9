package group

import (
	"cmp"
	"slices"

	"tracefold/internal/base/reuse"
)

// Most blocks keep only a histogram for each path, and package regen has to search for trees that fit those. That search
// cannot know which of two parallel calls a particular request waited for. So a region's slowest trees go into timed blocks,
// which keep a Time for each span. Their trees are laid out in one pass, and their cells are counted from the Times.
//
// A tree is laid out from its leaves up, and a span's children from its end backwards, as a critical path runs.
// Durations and distances are rounded down, so that children always fit in their parent's bucket.

// MaxTimed is the most spans of a tree in a timed block.
const MaxTimed = 1 << 20

// LargeTree is the most spans of a tree whose times are no extra; see Options.
const LargeTree = 1 << 14

// Time is the duration of one span, and where it lies in its parent.
type Time struct {
	// Distance is the nanoseconds by which it lies before the point that Mark names. It has few significant bits.
	Distance int64
	Turn     uint32 // how many of its siblings come before it, in order of end with the latest first
	Bucket   uint16
	Mark     Mark
	Early    bool // it starts before its parent
}

// Mark says which end of a span is measured, and from where. The previous sibling is the one with the Turn before.
type Mark uint8

// The marks.
const (
	endToFrontier   Mark = iota // its end, from the earliest start of the siblings so far, or else from its parent's end
	startToPrevious             // its start, from that of the previous sibling
	endToPrevious               // its end, from that of the previous sibling
	startToParent               // its start, from its parent's end
	endToParent                 // its end, from its parent's end
	marks
)

// cursor is what a span's children have taken up so far. All its times are nanoseconds before that span's end.
type cursor struct {
	frontier   int64 // the earliest start
	start, end int64 // of the previous child
	extent     int64 // the earliest start of those that are not Early: the least that their parent can last
	children   int
}

// origin returns where the next child ends if its Distance is 0.
func (c *cursor) origin(m Mark, duration int64) int64 {
	return [marks]int64{c.frontier, c.start - duration, c.end, -duration, 0}[m]
}

func (c *cursor) add(end, duration int64, early bool) {
	c.end, c.start = end, end+duration
	if c.children++; c.children == 1 || c.start > c.frontier {
		c.frontier = c.start
	}
	if !early {
		c.extent = max(c.extent, c.start)
	}
}

// Layout is the spans of a timed block, by Site. The zero value is ready, and it reuses its memory from one block to the next.
type Layout struct {
	Sites     []Site
	Ends      []int64 // the nanoseconds by which each ends before its parent
	Durations []int64

	children []int32
}

// Set lays out a timed block.
func (l *Layout) Set(g *Group, b *Block) {
	l.begin(g, b)
	for i := int32(len(l.Sites)) - 1; i >= 0; i-- {
		children := l.childrenOf(i)
		slices.SortFunc(children, func(x, y int32) int { return cmp.Compare(b.Times[x].Turn, b.Times[y].Turn) })
		var at cursor
		for _, c := range children {
			l.place(&at, c, &b.Times[c])
		}
		l.size(g, b.Times, i, at.extent)
	}
}

func (l *Layout) begin(g *Group, b *Block) {
	l.Sites = g.Sites(l.Sites, b)
	n := len(l.Sites)
	l.Ends, l.Durations = reuse.Zeroed(l.Ends, n), reuse.Resize(l.Durations, n)
}

// childrenOf returns those of a span, in the order of its shape. They are valid until the next call.
func (l *Layout) childrenOf(i int32) []int32 {
	l.children = l.children[:0]
	for c := i + 1; c < i+l.Sites[i].Size; c += l.Sites[c].Size {
		l.children = append(l.children, c)
	}
	return l.children
}

// place gives the next child of a span its end.
func (l *Layout) place(at *cursor, child int32, t *Time) {
	l.Ends[child] = at.origin(t.Mark, l.Durations[child]) + t.Distance
	at.add(l.Ends[child], l.Durations[child], t.Early)
}

// size gives a span whose children are placed the shortest duration of its bucket that holds them. Rounding may have left
// an Early child inside it, which is then moved out.
func (l *Layout) size(g *Group, times []Time, i int32, extent int64) {
	lo, hi := g.Grid(l.Sites[i].Path).Bounds(times[i].Bucket)
	l.Durations[i] = min(max(lo, extent), hi)
	for c := i + 1; c < i+l.Sites[i].Size; c += l.Sites[c].Size {
		if times[c].Early {
			l.Ends[c] = max(l.Ends[c], l.Durations[i]+1-l.Durations[c])
		}
	}
}

// cellCounter counts the Times of a block in its cells.
type cellCounter struct {
	next    []uint32 // by path: where its next bucket goes
	buckets []uint16 // cell by cell
}

// count fills in the bins of a timed block's cells, which have their paths and counts. The bins come from an arena.
func (c *cellCounter) count(g *Group, b *Block, sites []Site, arena *[]Bin) {
	c.next, c.buckets = reuse.Resize(c.next, len(g.Paths)), reuse.Resize(c.buckets, len(sites))
	var at uint32
	for _, cell := range b.Cells {
		c.next[cell.Path], at = at, at+cell.Count
	}
	for i, site := range sites {
		c.buckets[c.next[site.Path]] = b.Times[i].Bucket
		c.next[site.Path]++
	}
	for i := range b.Cells {
		cell := &b.Cells[i]
		own := c.buckets[c.next[cell.Path]-cell.Count : c.next[cell.Path]]
		slices.Sort(own)
		bins := room(arena, min(len(own), int(own[len(own)-1]-own[0])+1))
		for _, bucket := range own {
			if len(bins) == 0 || bins[len(bins)-1].Bucket != bucket {
				bins = append(bins, Bin{Bucket: bucket})
			}
			bins[len(bins)-1].Count++
		}
		cell.Bins = take(arena, len(bins))
	}
}
