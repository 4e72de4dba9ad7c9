package dedup

import (
	"errors"
	"log/slog"
	"slices"

	"tracefold/internal/base/codec"
)

// file is what an Index has read of a File.
type file struct {
	File
	dir      directory // nil until it is read
	used     bool      // since the last SetFiles
	broken   error
	profiles list // File.Profiles
	read     ReadFunc
	traces   traceFilters // see keepTraces
	merged   groupSet     // those that are in a mergedRun
	sparse   bool         // its look-ups are too far apart to need the neighbours of a block
	wide     bool         // see isWide
	gone     bool         // the Index no longer has it
}

// SetFiles says that files, the oldest first, hold all that must be remembered of the
// windows before next. Files that could not be read are tried again.
func (x *Index) SetFiles(next int64, files []File) {
	committed := map[int64]*draft{}
	for ; len(x.drafts) > 1 && x.drafts[0].window < next; x.drafts = slices.Delete(x.drafts, 0, 1) {
		committed[x.drafts[0].window] = x.drafts[0]
		x.drafts[0].scratch.Close()
	}
	known := make(map[string]*file, len(x.files))
	for _, f := range x.files {
		known[f.Name] = f
	}
	x.files, x.legacy, x.missing = nil, nil, nil
	clear(x.holders[:])
	x.filters.prune()
	for _, loc := range files {
		f := known[loc.Name]
		if delete(known, loc.Name); f == nil {
			if f = (&file{read: x.read, wide: loc.isWide()}); loc.Own != nil && committed[*loc.Own] != nil {
				f.dir, f.traces = committed[*loc.Own].dir, committed[*loc.Own].traces
			}
		}
		if len(f.Profiles) != len(loc.Profiles) {
			f.profiles = loc.profiles()
		}
		// An old file's directory is in memory only while it is needed.
		needed := !loc.Old || f.broken != nil && mayMend(f.broken)
		if f.broken != nil || !needed && !f.used {
			f.dir, f.traces = nil, traceFilters{}
		}
		if f.File, f.used, f.broken = loc, false, nil; needed {
			x.open(f)
		}
		if x.files = append(x.files, f); f.Legacy() {
			x.legacy = append(x.legacy, f)
		}
	}
	for _, f := range known {
		*f = file{gone: true}
	}
	for g := range x.merged {
		x.dropMerged(Group(g), (*mergedRun).stale)
	}
	x.mergesWait = false
	x.keepTraces()
}

// keepTraces leaves their filters of traces to the newest file, and to as many more as take half of what the blocks' filters may.
// What senders queued in a flood comes minutes late, and to look for each of its spans in those files took a third of a core.
func (x *Index) keepTraces() {
	x.tracesBytes = 0
	for _, f := range slices.Backward(x.files) {
		if x.tracesBytes > 0 && x.tracesBytes+f.traces.bytes() > x.filters.most/2 {
			f.traces = traceFilters{}
		}
		x.tracesBytes += f.traces.bytes()
	}
}

// Missing returns the files that cannot be read for now. The caller must not change the list.
func (x *Index) Missing() []string { return x.missing }

// open reads a file's directory, unless that is read or cannot be.
func (x *Index) open(f *file) {
	if f.dir == nil && f.broken == nil {
		var err error
		f.dir, err = f.readDirectory(x.read)
		x.fail(f, err)
	}
}

// fail notes the outcome of a read.
func (x *Index) fail(f *file, err error) {
	if errors.Is(err, codec.ErrVersion) {
		slog.Error("Data waits for a build that can read a fingerprint file", "file", f.Name, "error", err)
	}
	if f.broken = err; err != nil && mayMend(err) {
		x.missing = append(x.missing, f.Name)
	}
}

// has must follow f.traces.mayHave for the trace of k.
func (x *Index) has(f *file, k Key) (bool, error) {
	if k.group == profileGroup && f.profiles.hashes != nil {
		return f.profiles.has(k.fingerprint), nil
	}
	f.used = true
	if x.open(f); f.dir == nil {
		return false, f.broken
	}
	var failure error
	for _, r := range f.dir[k.group] {
		if f.traces.rulesOut(r) {
			continue
		}
		found, err := inRun(r.blocks, k.fingerprint, func(i int) (list, error) { return x.block(f, r.blocks, i, k.fingerprint.Hash) })
		if found {
			return true, nil
		}
		if err != nil {
			failure = err
		}
	}
	return false, failure
}

// block returns one of a run's blocks, or an empty list if that is known to lack a hash.
func (x *Index) block(f *file, run []block, i int, hash uint64) (list, error) {
	if filter := run[i].filter; filter != nil && !filter.mayHave(hash) {
		return list{}, nil
	}
	l, ok := x.cache.Get(&run[i])
	if ok {
		return l, nil
	}
	if f.broken == nil {
		var err error
		l, err = x.load(f, run, i)
		if x.fail(f, err); err == nil {
			x.cache.Add(&run[i], l)
		}
	}
	return l, f.broken
}

// load reads one of a run's blocks, and caches its neighbours. A replay needs them all, and each read is a round trip.
func (x *Index) load(f *file, run []block, wanted int) (list, error) {
	together := blocksTogether
	if f.sparse {
		together = 1
	}
	first := wanted / together * together
	near := run[first:min(first+together, len(run))]
	decode, err := f.readBlocks(near)
	if err != nil {
		return list{}, err
	}
	for i := range near {
		if b := &near[i]; first+i != wanted && !x.cache.Contains(b) {
			if l, err := decode(b); err == nil { // damage matters only once the block is wanted
				x.cache.Add(b, l)
			}
		}
	}
	return decode(&run[wanted])
}

// readBlocks reads consecutive blocks at once, and returns what decodes each.
func (f *file) readBlocks(near []block) (decode func(*block) (list, error), _ error) {
	from, last := near[0].offset, near[len(near)-1]
	data, err := f.read(f.Name, from, int(last.offset-from)+last.size)
	return func(b *block) (list, error) {
		start := min(int(b.offset-from), len(data))
		return decodeBlock(data[start:min(start+b.size, len(data))], b.first)
	}, err
}
