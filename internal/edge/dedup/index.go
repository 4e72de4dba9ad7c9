package dedup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/prefetch"
	"tracefold/internal/base/scratch"
	"tracefold/internal/span"
)

// An Index keeps at most cachedBlocks, of blockBytes each, and reads blocksTogether.
const cachedBlocks, blockBytes, blocksTogether = 2048, 20 << 10, 16

// The latest fingerprints of a window are sorted into a run once they take between leastRun and mostRun bytes.
const leastRun, mostRun = 256 << 10, 16 << 20

// ErrLater is how a ReadFunc says that the file may become readable again.
var ErrLater = errors.New("the fingerprint file cannot be read for now")

// mayMend tells a file that is away, or that needs a later build, from one that is lost.
func mayMend(err error) bool { return errors.Is(err, ErrLater) || errors.Is(err, codec.ErrVersion) }

// Verdict is what an Index knows of a fingerprint.
type Verdict uint8

// The verdicts.
const (
	New Verdict = iota
	Duplicate
	// Unknown means that a file which could hold it gave ErrLater, or is of a later format.
	Unknown
)

// ReadFunc reads part of a stored file. After an error, the file is not read
// again until the next SetFiles.
type ReadFunc func(name string, offset int64, size int) ([]byte, error)

// Index answers whether a fingerprint was counted before. It is for one goroutine.
type Index struct {
	// Breathe is called every few milliseconds while a look-up merges old files, which can take long.
	Breathe func()

	read        ReadFunc
	space       *scratch.Space
	recent      set
	runSize     int64    // the weight at which recent becomes a run
	drafts      []*draft // of the windows that are not committed; the last is open
	files       []*file  // the oldest first
	legacy      []*file  // some of those
	holders     [2 * timeGroups]holders
	cache       *simplelru.LRU[*block, list]
	filters     filters
	missing     []string                   // see Missing
	tracesBytes int64                      // of the files' filters of traces
	doubts      Doubts                     // of the open window
	merged      [allTicks + 1][]*mergedRun // the oldest first
	mergesWait  bool                       // for the next SetFiles, as one has lacked room or was lost
	lost        error                      // see Lost
}

// holders is the files that may hold the spans, or the profiles, of one tick.
type holders struct {
	known bool
	tick  Tick
	files []*file // the newest first, without those that are merged under allTicks
	wide  bool    // there are some of those
	// If they are many, unmerged has those that no mergedRun answers for, once they are divided.
	divided  bool
	unmerged []*file
}

func (h *holders) any() bool { return len(h.files) > 0 || h.wide }

// Doubts is what an Index could not check in one window.
type Doubts struct {
	// Failure is set if a file was lost or damaged, so that Add may have taken a duplicate as new.
	Failure error
	// Awaits names the files for which Add gave Unknown.
	Awaits []string
}

// NewIndex returns an empty index that reads files through read. It keeps uncommitted windows in memory, unless UseDisk is called.
func NewIndex(read ReadFunc) *Index {
	x := &Index{Breathe: func() {}, read: read, filters: filters{most: mostFilterBytes}}
	x.UseDisk(nil, mostRun)
	x.cache, _ = simplelru.NewLRU(cachedBlocks, x.filters.add) // fails only for a size of zero
	return x
}

// UseDisk has an empty index keep uncommitted windows in space, but for about so many bytes of the latest fingerprints. It must then be closed.
func (x *Index) UseDisk(space *scratch.Space, memory int64) {
	x.space, x.drafts, x.runSize = space, []*draft{newDraft(space)}, min(max(memory, leastRun), mostRun)
}

// Close gives up the merged runs, and the windows that are not committed.
func (x *Index) Close() {
	for g := range x.merged {
		x.dropMerged(Group(g), func(*mergedRun) bool { return true })
	}
	for _, d := range x.drafts {
		d.scratch.Close()
	}
}

// Lost returns an error once fingerprints of an uncommitted window could not be read back from the disk.
// The open window must not be sealed then, and only a replay into a new Index can count it.
func (x *Index) Lost() error { return x.lost }

// Prefetch begins to load what AddTrace will look at for a trace.
func (x *Index) Prefetch(trace uint64) {
	prefetch.At(x.recent.traces.slots, x.recent.traces.home(trace))
	for _, d := range x.drafts {
		for _, f := range d.traces.runs {
			prefetch.At(f.buckets, f.bucketOf(trace))
		}
	}
}

// Add is AddTrace for a fingerprint that belongs to no trace.
func (x *Index) Add(k Key, arrival time.Duration) Verdict {
	var verdict [1]Verdict
	x.AddTrace(k.fingerprint.Hash, []Key{k}, true, arrival, verdict[:])
	return verdict[0]
}

// AddTrace gives verdicts on the fingerprints of spans that have one trace id, with that hash. It records those
// that are New in the open window, and returns their number. distinct promises that they differ from each other.
// Arrival is the earliest that they can have come, on the clock of File.Until. A file that
// is gone for good is taken not to hold them, and Sealed.Failure says so.
func (x *Index) AddTrace(trace uint64, keys []Key, distinct bool, arrival time.Duration, verdicts []Verdict) (fresh int) {
	trace = max(trace, 1) // zero marks an empty slot
	open := &x.recent
	again := open.recall(trace) || !distinct
	inRuns := slices.ContainsFunc(x.drafts, func(d *draft) bool { return d.n > 0 && d.traces.mayHave(trace) })
	from := open.n
	for i, k := range keys {
		verdicts[i] = New
		if again && open.has(k) || inRuns && x.inDrafts(trace, k) {
			verdicts[i] = Duplicate
		} else if h := x.holdersOf(k); h.any() {
			verdicts[i] = x.inHolders(h, trace, k, arrival)
		}
		if verdicts[i] != New {
			continue
		}
		if open.append(k); again {
			open.addToIndex(k)
		}
	}
	switch {
	case open.n == from:
	case !again:
		open.traces.insert(entry[stretch]{stretch{uint32(from), uint32(open.n)}, trace})
	case open.traces.find(trace) == nil:
		open.traces.insert(entry[stretch]{key: trace})
	}
	if fresh = open.n - from; open.weight() >= x.runSize {
		x.flush()
	}
	return fresh
}

// flush moves the recent fingerprints to a run of the open window's file.
func (x *Index) flush() {
	if x.recent.n > 0 {
		x.drafts[len(x.drafts)-1].addRun(&x.recent, &x.filters)
		x.recent.empty()
	}
}

// uncommitted reports whether a window that is not committed has k.
func (x *Index) uncommitted(trace uint64, k Key) bool {
	return x.recent.recall(trace) && x.recent.has(k) || x.inDrafts(trace, k)
}

// inDrafts reports whether a run of an uncommitted window has k.
func (x *Index) inDrafts(trace uint64, k Key) bool {
	return slices.ContainsFunc(x.drafts, func(d *draft) bool {
		if !d.traces.mayHave(trace) || !d.MayHold(k) {
			return false
		}
		found, err := x.has(&d.file, k)
		x.lost = cmp.Or(x.lost, err)
		return found
	})
}

// FindLegacy looks in the legacy files for a key that only the release that wrote them took. It passes
// over those that have nothing that ends as late as end, and records nothing.
func (x *Index) FindLegacy(k Key, end int64, arrival time.Duration) Verdict {
	var files []*file
	for _, f := range x.legacy {
		if end <= f.Latest && f.MayHold(k) {
			files = append(files, f)
		}
	}
	return x.inFiles(files, k.fingerprint.Hash, k, arrival)
}

// Find is Add of a profile, except that it records nothing.
func (x *Index) Find(k Key, arrival time.Duration) Verdict {
	return x.FindSpan(k.fingerprint.Hash, k, arrival)
}

// MayFollowRelease reports whether data that an earlier release took may still be unread. That release's
// legacy files are kept while it is, unless it left none.
func (x *Index) MayFollowRelease() bool { return len(x.legacy) > 0 || len(x.files) == 0 }

// holdersOf returns the files that may hold k.
func (x *Index) holdersOf(k Key) *holders {
	h := &x.holders[uint(k.tick)%timeGroups+uint(k.group&profileGroup)]
	if !h.known || h.tick != k.tick {
		*h = holders{known: true, tick: k.tick, files: h.files[:0]}
		for _, f := range slices.Backward(x.files) {
			if k.group != profileGroup && f.merged.has(allTicks) {
				h.wide = h.wide || f.MayHold(k)
			} else if f.MayHold(k) {
				h.files = append(h.files, f)
			}
		}
	}
	return h
}

func (x *Index) inFiles(files []*file, trace uint64, k Key, arrival time.Duration) Verdict {
	var unread *file
	for _, f := range files {
		if arrival > f.Until && f.Legacy() || !f.traces.mayHave(trace) {
			continue
		}
		found, err := x.has(f, k)
		if found {
			return Duplicate
		}
		if err != nil && (unread == nil || !mayMend(unread.broken)) {
			unread = f
		}
	}
	if unread != nil && mayMend(unread.broken) {
		if !slices.Contains(x.doubts.Awaits, unread.Name) {
			x.doubts.Awaits = append(x.doubts.Awaits, unread.Name)
		}
		return Unknown
	}
	if unread != nil {
		x.doubts.Failure = unread.broken
	}
	return New
}

// InFiles reports whether a look-up of a span with that end may have to read a file.
func (x *Index) InFiles(end int64) bool {
	return x.holdersOf(SpanKey(end, span.Fingerprint{})).any()
}

// Seal closes the open window, and keeps answering for it from its scratch file until
// SetFiles says that it is committed.
func (x *Index) Seal(window int64) *Sealed {
	x.flush()
	s := x.drafts[len(x.drafts)-1].seal(window)
	s.Doubts, x.doubts, x.recent.ends = x.doubts, Doubts{}, nil
	x.drafts = append(x.drafts, newDraft(x.space))
	return s
}

// OpenSize is about the size of the open window's file so far.
func (x *Index) OpenSize() int64 { return x.drafts[len(x.drafts)-1].size() }

// Bytes is about the memory that the index holds, beside its cache of blocks. UseDisk bounds recent. Only open grows
// with the open window, and hardly does while the disk takes its runs. The rest is for earlier windows and for late spans.
func (x *Index) Bytes() (recent, open, rest int64) {
	for _, d := range x.drafts {
		open, rest = d.inMemory(), rest+open
	}
	return x.recent.bytes(), open, rest + x.tracesBytes + x.filters.bytes + x.mergedInMemory()
}
