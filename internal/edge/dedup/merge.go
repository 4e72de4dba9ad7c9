package dedup

import (
	"container/heap"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// leftOut is the number of a source whose hashes a merge does not keep.
const leftOut = -1

// cursor goes through the hashes of one run, in rising order.
type cursor struct {
	file   *file
	blocks []block // those that are not read yet
	groups []Group // of each of those, if the run is of a wide file
	// numbers has the number of the file among the merge's sources. If the run
	// is a merged one, it is numbered, and there is one for each of its own sources.
	numbers  []int
	numbered bool

	read []list // the first has the present hash
	at   int
}

func (c *cursor) hash() uint64 { return c.read[0].hashes[c.at] }

func (c *cursor) number() int {
	if c.numbered {
		return c.numbers[c.read[0].checks[c.at]]
	}
	return c.numbers[0]
}

// together returns how many blocks to read next. Those of a wide file may be tiny.
func (c *cursor) together() int {
	const blocks, bytes = 4, 32 << 10
	n := min(blocks, len(c.blocks))
	for c.groups != nil && n < len(c.blocks) && c.blocks[n].offset-c.blocks[0].offset < bytes {
		n++
	}
	return n
}

// advance moves a cursor to its first or next hash. It returns false at the end of the run, or if the file is broken.
func (x *Index) advance(c *cursor) bool {
	if len(c.read) > 0 {
		if c.at++; c.at < len(c.read[0].hashes) {
			return true
		}
		c.read, c.at = c.read[1:], 0
	}
	if len(c.read) > 0 || len(c.blocks) == 0 || c.file.broken != nil {
		return len(c.read) > 0
	}
	near := c.blocks[:c.together()]
	c.blocks = c.blocks[len(near):]
	decode, err := c.file.readBlocks(near)
	for i := 0; i < len(near) && err == nil; i++ {
		var l list
		if l, err = decode(&near[i]); c.groups != nil {
			for k, hash := range l.hashes {
				l.hashes[k] = wideHash(c.groups[0], hash)
			}
			c.groups = c.groups[1:]
		}
		c.read = append(c.read, l)
	}
	x.fail(c.file, err)
	return err == nil
}

// cursors is a heap, with the least hash first.
type cursors []*cursor

func (h cursors) Len() int           { return len(h) }
func (h cursors) Less(i, j int) bool { return h[i].hash() < h[j].hash() }
func (h cursors) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)        { *h = append(*h, c.(*cursor)) }
func (h *cursors) Pop() any          { *h = (*h)[:len(*h)-1]; return nil }

// merge returns the run of all that some cursors give. It lacks the rest of any file that turns out to be broken.
// If there is no room for it, merge returns nil, and none is tried again until the next SetFiles.
func (x *Index) merge(all []*cursor, sources []source) *mergedRun {
	var size int64
	for _, c := range all {
		for _, b := range c.blocks {
			size += int64(b.size)
		}
	}
	if x.mergesWait = !x.hasRoom(size); x.mergesWait {
		return nil
	}
	var h cursors
	for _, c := range all {
		if x.advance(c) {
			heap.Push(&h, c)
		}
	}
	m := &mergedRun{spill: spill{scratch: x.space.NewFile()}, sources: sources}
	m.read, m.sparse = m.readAt, true
	var fps []span.Fingerprint
	var body, piece []byte
	for len(h) > 0 {
		if piece = nil; !x.hasRoom(m.scratch.InMemory()) { // the disk has filled or failed meanwhile
			m.scratch.Close()
			x.mergesWait = true
			return nil
		}
		for range blocksTogether {
			if fps = x.take(&h, fps[:0], sources); len(fps) > 0 {
				body = appendBlock(body[:0], fps)
				m.blocks = append(m.blocks, block{first: fps[0].Hash, offset: m.size() + int64(len(piece)), size: len(body) + codec.Overhead})
				piece, m.n = blockFormat.Wrap(piece, body), m.n+len(fps)
			}
		}
		m.put(piece)
		x.Breathe()
	}
	return m
}

// take appends the next block of a merge to fps, and counts it in the sources.
func (x *Index) take(h *cursors, fps []span.Fingerprint, sources []source) []span.Fingerprint {
	for len(*h) > 0 && len(fps) < blockEntries {
		c := (*h)[0]
		if number := c.number(); number != leftOut {
			fps = append(fps, span.Fingerprint{Hash: c.hash(), Check: uint16(number)})
			sources[number].n++
		}
		if x.advance(c) {
			heap.Fix(h, 0)
		} else {
			heap.Pop(h)
		}
	}
	return fps
}

// hasRoom reports whether a merge may make so many bytes. It leaves most of the disk's room to intake. Without a disk, it may use a little memory.
func (x *Index) hasRoom(bytes int64) bool {
	return bytes < x.space.Room()/4 || x.mergedInMemory()+bytes <= x.runSize
}
