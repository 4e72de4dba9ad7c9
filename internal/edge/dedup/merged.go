package dedup

import (
	"slices"
	"time"
)

// Late spans put one tick into many files, and a clock that stands still puts it into all. Asking each of those about each
// span would cost more with every window. So once a tick is in many old files, the Index merges that group of theirs into
// a few sorted runs on its scratch disk. A merged run only says which files have a hash, and those are then asked as usual.
// So it can be lost, or outlast a file, without changing a verdict.
const (
	// mostUnmerged is how many old files of one tick are asked one by one.
	mostUnmerged = 32
	// mergedTogether is about how many runs of stored files are read at once. It bounds a merge's memory.
	mergedTogether = 128
	// mostSources is how many files a merged run can tell apart.
	mostSources = 1 << 16
)

// mergedRun has the hashes of one group of some files, or of all their spans if they are wide. In place of its check, each has the number of its source.
type mergedRun struct {
	file
	spill
	blocks  []block
	sources []source
	n       int
}

// source is a file that was merged, and how many hashes it gave.
type source struct {
	*file
	n int
}

// groupSet has a bit for each group, and for allTicks.
type groupSet [groups/8 + 1]byte

func (s *groupSet) has(g Group) bool { return s[g/8]>>(g%8)&1 != 0 }
func (s *groupSet) add(g Group)      { s[g/8] |= 1 << (g % 8) }
func (s *groupSet) remove(g Group)   { s[g/8] &^= 1 << (g % 8) }

// inHolders looks for k in all of the files that may hold it.
func (x *Index) inHolders(h *holders, trace uint64, k Key, arrival time.Duration) Verdict {
	if len(h.files) <= mostUnmerged && !h.wide {
		return x.inFiles(h.files, trace, k, arrival)
	}
	if !h.divided {
		x.mergeOld(h.files, k.group, allTicks)
		h = x.holdersOf(k)
		x.mergeOld(h.files, k.group, k.group)
		h.divided, h.unmerged = true, slices.DeleteFunc(slices.Clone(h.files), func(f *file) bool { return f.merged.has(k.group) })
	}
	files := slices.Clip(h.unmerged)
	for _, under := range [...]Group{k.group, allTicks} {
		if under == allTicks && !h.wide || under != allTicks && len(h.unmerged) == len(h.files) { // the runs are of other ticks
			continue
		}
		for _, m := range x.merged[under] {
			having, err := x.sourcesWith(m, under, k)
			if err != nil {
				x.dropMerged(under, func(other *mergedRun) bool { return other == m })
				x.mergesWait = true
				return x.inHolders(x.holdersOf(k), trace, k, arrival)
			}
			files = append(files, having...)
		}
	}
	return x.inFiles(files, trace, k, arrival)
}

// sourcesWith returns the files of a run that have k's hash, and that the Index still has.
func (x *Index) sourcesWith(m *mergedRun, under Group, k Key) (files []*file, _ error) {
	hash := k.fingerprint.Hash
	if under == allTicks {
		hash = wideHash(k.group, hash)
	}
	for i, end := blocksOf(m.blocks, hash); i < end; i++ {
		l, err := x.block(&m.file, m.blocks, i, hash)
		if err != nil {
			return nil, err
		}
		for at := l.search(hash); at < len(l.hashes) && l.hashes[at] == hash; at++ {
			if f := m.sources[l.checks[at]].file; !f.gone && f.MayHold(k) {
				files = append(files, f)
			}
		}
	}
	return files, nil
}

// mergeOld merges those holders of a tick of some group that belong under g, are old and are not merged yet, if they are many.
// A file that cannot be read, or for which there is no room, stays unmerged.
func (x *Index) mergeOld(holders []*file, of, g Group) {
	files := slices.DeleteFunc(slices.Clone(holders), func(f *file) bool {
		return f.mergedUnder(of) != g || !f.Old || f.Legacy() || f.broken != nil || f.merged.has(g)
	})
	if len(files) <= mostUnmerged {
		return
	}
	// The oldest files go first, so that those which are deleted together are in one run.
	for slices.Reverse(files); len(files) > 0 && !x.mergesWait; {
		var sources []source
		var cursors []*cursor
		for ; len(files) > 0 && len(cursors) < mergedTogether && len(sources) < mostSources; files = files[1:] {
			f := files[0]
			if x.open(f); g == allTicks {
				cursors = append(cursors, wideCursors(f, len(sources))...)
				f.dir, f.traces = nil, traceFilters{} // only a resend will need it
			}
			for _, r := range f.dir[g] {
				cursors = append(cursors, &cursor{file: f, blocks: r.blocks, numbers: []int{len(sources)}})
			}
			sources = append(sources, source{file: f})
		}
		m := x.merge(cursors, sources)
		if m == nil {
			return
		}
		for _, s := range sources {
			if s.broken == nil {
				s.merged.add(g)
			}
		}
		x.merged[g] = append(x.merged[g], m)
		x.redivide(g)
		x.joinMerged(g)
	}
}

// joinMerged joins a group's last runs until each is over twice the size of the next, so that they stay few.
func (x *Index) joinMerged(g Group) {
	for runs := x.merged[g]; len(runs) > 1; runs = x.merged[g] {
		pair := runs[len(runs)-2:]
		if pair[0].n > 2*pair[1].n || len(pair[0].sources)+len(pair[1].sources) > mostSources {
			return
		}
		var sources []source
		var cursors []*cursor
		for _, m := range pair {
			c := &cursor{file: &m.file, blocks: m.blocks, numbers: make([]int, len(m.sources)), numbered: true}
			for i, s := range m.sources {
				if c.numbers[i] = leftOut; !s.gone {
					c.numbers[i], sources = len(sources), append(sources, source{file: s.file})
				}
			}
			cursors = append(cursors, c)
		}
		joined := x.merge(cursors, sources)
		if joined == nil {
			return
		}
		if pair[0].broken != nil || pair[1].broken != nil {
			joined.scratch.Close()
			x.dropMerged(g, func(m *mergedRun) bool { return m.broken != nil })
			x.mergesWait = true
			return
		}
		pair[0].scratch.Close()
		pair[1].scratch.Close()
		x.merged[g] = slices.Replace(runs, len(runs)-2, len(runs), joined)
	}
}

// dropMerged gives up some runs of a group. Their files count as unmerged again.
func (x *Index) dropMerged(g Group, goes func(*mergedRun) bool) {
	x.merged[g] = slices.DeleteFunc(x.merged[g], func(m *mergedRun) bool {
		if !goes(m) {
			return false
		}
		for _, s := range m.sources {
			s.merged.remove(g)
		}
		m.scratch.Close()
		x.redivide(g)
		return true
	})
}

// stale reports whether most of a run is of files that are gone.
func (m *mergedRun) stale() bool {
	live := 0
	for _, s := range m.sources {
		if !s.gone {
			live += s.n
		}
	}
	return 2*live <= m.n
}

// redivide has the holders of a group's ticks work out again which of them are merged.
func (x *Index) redivide(g Group) {
	if g == allTicks {
		clear(x.holders[:profileGroup])
		return
	}
	ticks := x.holders[g : g+1]
	if g == profileGroup {
		ticks = x.holders[g:]
	}
	for i := range ticks {
		ticks[i].divided = false
	}
}

// mergedInMemory is how much of the merged runs the disk has not taken.
func (x *Index) mergedInMemory() (n int64) {
	for _, runs := range x.merged {
		for _, m := range runs {
			n += m.scratch.InMemory()
		}
	}
	return n
}
