package dedup

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// An Index keeps at most cachedBlocks, of blockBytes each, and reads blocksTogether.
const cachedBlocks, blockBytes, blocksTogether = 2048, 20 << 10, 16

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
	read        ReadFunc
	sets        []*set  // of the windows that are not committed; the last is open
	files       []*file // the oldest first
	legacy      []*file // some of those
	holders     [2 * timeGroups]holders
	cache       *simplelru.LRU[*block, list]
	filters     filters  // of blocks that have left the cache
	missing     []string // see Missing
	tracesBytes int64    // of the files' tables
	doubts      Doubts   // of the open window
	effort      effort
	reads       int    // so far
	loaded      uint64 // keeps Warm's loads from being optimised away
}

// holders is the files that may hold the spans, or the profiles, of one tick.
type holders struct {
	known bool
	tick  Tick
	files []*file // the newest first
}

// Doubts is what an Index could not check in one window.
type Doubts struct {
	// Failure is set if a file was lost or damaged, so that Add may have taken a duplicate as new.
	Failure error
	// Awaits names the files for which Add gave Unknown.
	Awaits []string
	// Unchecked has the ticks of what Add took as new, though more old files might have held it.
	Unchecked Ticks
}

// NewIndex returns an empty index that reads files through read.
func NewIndex(read ReadFunc) *Index {
	x := &Index{sets: []*set{{}}, filters: filters{most: mostFilterBytes}}
	x.cache, _ = simplelru.NewLRU(cachedBlocks, x.filters.add) // fails only for a size of zero
	x.read = func(name string, offset int64, size int) ([]byte, error) { x.reads++; return read(name, offset, size) }
	return x
}

// Warm loads what AddTrace will look at for some traces. In one short loop the cache misses overlap.
func (x *Index) Warm(traces []uint64) {
	for _, s := range x.sets {
		for i := 0; i < len(traces) && s.traces.n > 0; i++ {
			x.loaded += s.traces.slots[s.traces.home(traces[i])].key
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
	open, again := x.sets[len(x.sets)-1], !distinct
	for _, s := range x.sets {
		again = s.recall(trace) || again
	}
	from := open.n
	for i, k := range keys {
		verdicts[i] = New
		if again && slices.ContainsFunc(x.sets, func(s *set) bool { return s.has(k) }) {
			verdicts[i] = Duplicate
		} else if files := x.holdersOf(k); len(files) > 0 {
			verdicts[i] = x.inFiles(files, trace, k, arrival)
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
	return open.n - from
}

// FindNarrow looks in the narrow files for a key that only the release that wrote them took. It passes
// over those that have nothing that ends as late as end, and records nothing.
func (x *Index) FindLegacy(k Key, end int64, arrival time.Duration) Verdict {
	var files []*file
	for _, f := range x.legacy {
		if end <= f.Latest && f.mayHold(k) {
			files = append(files, f)
		}
	}
	return x.inFiles(files, k.fingerprint.Hash, k, arrival)
}

// Find is Add that records nothing, and looks only within the horizon.
func (x *Index) Find(k Key, arrival time.Duration) Verdict {
	if slices.ContainsFunc(x.sets, func(s *set) bool { return s.recall(k.fingerprint.Hash) && s.has(k) }) {
		return Duplicate
	}
	young := slices.DeleteFunc(slices.Clone(x.holdersOf(k)), func(f *file) bool { return arrival > f.Until })
	return x.inFiles(young, k.fingerprint.Hash, k, arrival)
}

// MayFollowRelease reports whether data that an earlier release took may still be unread. That release's
// narrow files are kept while it is, unless it left none.
func (x *Index) MayFollowRelease() bool { return len(x.legacy) > 0 || len(x.files) == 0 }

// holdersOf returns the files that may hold k.
func (x *Index) holdersOf(k Key) []*file {
	h := &x.holders[uint(k.tick)%timeGroups+uint(k.group&profileGroup)]
	if !h.known || h.tick != k.tick {
		h.known, h.tick, h.files = true, k.tick, h.files[:0]
		for _, f := range slices.Backward(x.files) {
			if f.mayHold(k) {
				h.files = append(h.files, f)
			}
		}
	}
	return h.files
}

func (x *Index) inFiles(files []*file, trace uint64, k Key, arrival time.Duration) Verdict {
	var unread *file
	old, skipped := 0, false
	for i := 0; i < len(files); i++ {
		f := files[i]
		if arrival > f.Until && f.Legacy() || f.traces != nil && f.traces.find(trace) == nil {
			continue
		}
		if arrival > f.Until {
			old++
		}
		between, reads := old > newestOld && i < len(files)-oldestOld, x.reads
		if between && !x.effort.allows(arrival) {
			i, skipped = len(files)-oldestOld-1, true
			continue
		}
		found, err := x.has(f, k)
		if between {
			x.effort.add(x.reads - reads)
		}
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
	if skipped {
		x.doubts.Unchecked = x.doubts.Unchecked.add(k.tick)
	}
	return New
}

// InFiles reports whether a look-up of a span with that end may have to read a file.
func (x *Index) InFiles(end int64) bool {
	return len(x.holdersOf(SpanKey(end, span.Fingerprint{}))) > 0
}

// Sealed is the fingerprints of one window that takes no more.
type Sealed struct {
	Doubts
	// MostProfiles is the most fingerprints that Encode puts in File.Profiles.
	MostProfiles int

	set   *set
	draft draft // until it is encoded
}

// Len is the number of fingerprints.
func (s *Sealed) Len() int { return s.set.n }

// Seal closes the open window, and keeps answering for it from memory until
// SetFiles says that it is committed.
func (x *Index) Seal(window int64) *Sealed {
	s := &Sealed{Doubts: x.doubts, set: x.sets[len(x.sets)-1]}
	s.set.window, s.draft, s.set.draft = window, s.set.draft, draft{}
	next := new(set)
	next.traces.slots = make([]entry[stretch], 1<<bits.Len(uint(s.set.traces.n*8/5+8)))
	x.sets, x.doubts = append(x.sets, next), Doubts{}
	return s
}

// Bytes is about the memory that the fingerprints of the open window take, and those of the sealed ones.
func (x *Index) Bytes() (open, sealed int64) {
	for _, s := range x.sets {
		sealed += open
		open = int64(len(s.pages)*pageKeys*12 + len(s.traces.slots)*16 + len(s.index.slots)*16 + cap(s.draft.blocks))
	}
	return open, sealed + x.tracesBytes + x.filters.bytes
}
