package dedup

import (
	"cmp"
	"math/bits"
	"slices"
)

// A sender whose clock is random puts nearly every group into every file, and then asks about all of them. To merge
// such wide files a group at a time would take a read for each file and group, with all their directories in memory.
// So all their spans are merged in one pass, into runs that answer for every tick.

// allTicks takes the place of a group for those runs.
const allTicks Group = groups

// isWide reports whether a file has spans in more groups than any window fills, or in many that are scattered.
func (f *File) isWide() bool {
	n := 0
	for _, b := range f.Groups {
		n += bits.OnesCount8(b)
	}
	return n > timeGroups/4 || n > timeGroups/16 && len(f.Ends) == mostRanges
}

// mergedUnder returns the group whose merged runs have, or would have, the file's fingerprints of g.
func (f *file) mergedUnder(g Group) Group {
	if f.wide && g != profileGroup {
		return allTicks
	}
	return g
}

// wideHash is what a run of allTicks has in place of a hash. It rises through a stored run, from one group to the next.
// The bits that it lacks only make it point at another file now and then.
func wideHash(g Group, hash uint64) uint64 { return uint64(g)<<54 | hash>>10 }

// wideCursors returns the cursors of all the spans in a file. Each goes on for as long as the groups rise in the stored order.
func wideCursors(f *file, number int) (all []*cursor) {
	type part struct {
		group  Group
		blocks []block
	}
	var parts []part
	for g, runs := range f.dir {
		for _, r := range runs {
			if g != profileGroup {
				parts = append(parts, part{g, r.blocks})
			}
		}
	}
	slices.SortFunc(parts, func(a, b part) int { return cmp.Compare(a.blocks[0].offset, b.blocks[0].offset) })
	for i, p := range parts {
		if i == 0 || p.group <= parts[i-1].group {
			all = append(all, &cursor{file: f, numbers: []int{number}})
		}
		c := all[len(all)-1]
		for _, b := range p.blocks {
			c.blocks, c.groups = append(c.blocks, b), append(c.groups, p.group)
		}
	}
	return all
}
