package dedup

import (
	"errors"
	"log/slog"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"tracefold/internal/base/codec"
)

const cachedBlocks = 2048 // 32 MiB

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

// Key is what AddTrace takes.
type Key struct {
	Group       Group
	Fingerprint uint64
}

// ReadFunc reads part of a stored file. After an error, the file is not read
// again until the next SetFiles.
type ReadFunc func(name string, offset int64, size int) ([]byte, error)

// Index answers whether a fingerprint was counted before. It is for one goroutine.
type Index struct {
	read    ReadFunc
	sets    []*set // of the windows that are not committed; the last is open
	files   map[string]*file
	byGroup [groups][]section
	cache   *simplelru.LRU[*block, []uint64]
	failure error
	awaits  []string
	loaded  uint64 // keeps Warm's loads from being optimised away
}

type file struct {
	name     string
	until    time.Duration
	dir      directory
	broken   error
	profiles []uint64 // sorted, if the File had them
	// traces is those of the set that the newest file was made of. The next window's first spans are
	// in its groups, and nearly all of them are of other traces.
	traces *table[stretch]
}

// section is one group of one run of a file.
type section struct {
	file   *file
	blocks []block // nil stands for file.profiles
}

// NewIndex returns an empty index that reads files through read.
func NewIndex(read ReadFunc) *Index {
	cache, _ := simplelru.NewLRU[*block, []uint64](cachedBlocks, nil) // fails only for a size of zero
	return &Index{read: read, sets: []*set{{}}, cache: cache}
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
func (x *Index) Add(g Group, fp uint64, arrival time.Duration) Verdict {
	var verdict [1]Verdict
	x.AddTrace(fp, []Key{{g, fp}}, true, arrival, verdict[:])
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
		k.Fingerprint, verdicts[i] = max(k.Fingerprint, 1), New
		if again && slices.ContainsFunc(x.sets, func(s *set) bool { return s.index.find(k.hash()) != nil }) {
			verdicts[i] = Duplicate
		} else if len(x.byGroup[k.Group]) > 0 {
			verdicts[i] = x.inFiles(trace, k, arrival)
		}
		if verdicts[i] != New {
			continue
		}
		if open.append(k); again {
			open.index.add(k.hash())
		}
	}
	if open.n > from {
		if first := open.traces.add(trace); !again {
			*first = stretch{uint32(from), uint32(open.n)}
		}
	}
	return open.n - from
}

// Find is Add's verdict, and records nothing. It is for the fingerprint that an earlier release would have taken.
func (x *Index) Find(k Key, arrival time.Duration) Verdict {
	k.Fingerprint = max(k.Fingerprint, 1)
	if slices.ContainsFunc(x.sets, func(s *set) bool { return s.recall(k.Fingerprint) && s.index.find(k.hash()) != nil }) {
		return Duplicate
	}
	return x.inFiles(k.Fingerprint, k, arrival)
}

func (x *Index) inFiles(trace uint64, k Key, arrival time.Duration) Verdict {
	var unread *file
	for _, s := range x.byGroup[k.Group] {
		if arrival > s.file.until || s.file.traces != nil && s.file.traces.find(trace) == nil {
			continue
		}
		found, err := x.has(s, k.Fingerprint)
		if found {
			return Duplicate
		}
		if err != nil && (unread == nil || !mayMend(unread.broken)) {
			unread = s.file
		}
	}
	if unread != nil && mayMend(unread.broken) {
		if !slices.Contains(x.awaits, unread.name) {
			x.awaits = append(x.awaits, unread.name)
		}
		return Unknown
	}
	if unread != nil {
		x.failure = unread.broken
	}
	return New
}

// InFiles reports whether a look-up in a group may have to read a file.
func (x *Index) InFiles(g Group) bool { return len(x.byGroup[g]) > 0 }

// Missing returns the files that cannot be read for now.
func (x *Index) Missing() (names []string) {
	for name, f := range x.files {
		if f.broken != nil && mayMend(f.broken) {
			names = append(names, name)
		}
	}
	return names
}

func (x *Index) has(s section, fp uint64) (bool, error) {
	if s.blocks == nil {
		return contains(s.file.profiles, fp), nil
	}
	i := blockOf(s.blocks, fp)
	if i < 0 {
		return false, nil
	}
	b := &s.blocks[i]
	fps, ok := x.cache.Get(b)
	if !ok {
		if s.file.broken == nil {
			fps, s.file.broken = x.load(s.file.name, s.blocks, i)
		}
		if s.file.broken != nil {
			return false, s.file.broken
		}
		x.cache.Add(b, fps)
	}
	return contains(fps, fp), nil
}

// contains searches sorted values that are spread evenly, from a guess.
func contains(fps []uint64, fp uint64) bool {
	first, last := fps[0], fps[len(fps)-1]
	if fp <= first || fp >= last {
		return fp == first || fp == last
	}
	hi, lo := bits.Mul64(fp-first, uint64(len(fps)-1))
	i, _ := bits.Div64(hi, lo, last-first)
	for fps[i] > fp {
		i--
	}
	for fps[i] < fp {
		i++
	}
	return fps[i] == fp
}

// load returns one of a section's blocks, and caches its neighbours. A replay needs them all, and each read is a round trip.
func (x *Index) load(name string, blocks []block, wanted int) ([]uint64, error) {
	const together = 16
	first := wanted / together * together
	near := blocks[first:min(first+together, len(blocks))]
	from, last := near[0].offset, near[len(near)-1]
	data, err := x.read(name, from, int(last.offset-from)+last.size)
	if err != nil {
		return nil, err
	}
	decode := func(b *block) ([]uint64, error) {
		start := min(int(b.offset-from), len(data))
		return decodeBlock(data[start:min(start+b.size, len(data))], b.first)
	}
	for i := range near {
		if b := &near[i]; first+i != wanted && !x.cache.Contains(b) {
			if fps, err := decode(b); err == nil { // damage matters only once the block is wanted
				x.cache.Add(b, fps)
			}
		}
	}
	return decode(&blocks[wanted])
}

// Sealed is the fingerprints of one window that takes no more.
type Sealed struct {
	// Failure is set if a file was lost or damaged during the window, so that Add
	// may have taken a duplicate as new.
	Failure error
	// Awaits names the files for which Add gave Unknown.
	Awaits []string
	// MostProfiles is the most fingerprints that Encode puts in File.Profiles.
	MostProfiles int

	set  *set
	data []byte // once it is encoded
	file File
}

// Len is the number of fingerprints.
func (s *Sealed) Len() int { return s.set.n }

// Seal closes the open window, and keeps answering for it from memory until
// SetFiles says that it is committed.
func (x *Index) Seal(window int64) *Sealed {
	s := &Sealed{Failure: x.failure, Awaits: x.awaits, set: x.sets[len(x.sets)-1]}
	s.set.window = window
	next := new(set)
	next.traces.slots = make([]entry[stretch], 1<<bits.Len(uint(s.set.traces.n*8/5+8)))
	x.sets, x.failure, x.awaits = append(x.sets, next), nil, nil
	return s
}

// Bytes is about the memory that the fingerprints of the open window take, and those of the sealed ones.
func (x *Index) Bytes() (open, sealed int64) {
	for _, s := range x.sets {
		sealed += open
		open = int64(len(s.pages)*pageKeys*10 + len(s.traces.slots)*16 + len(s.index.slots)*8 + cap(s.draft.blocks))
	}
	for _, f := range x.files {
		if f.traces != nil {
			sealed += int64(len(f.traces.slots) * 16)
		}
	}
	return open, sealed
}

// SetFiles says that files hold all that must be remembered of the windows
// before next. Files that could not be read are tried again.
func (x *Index) SetFiles(next int64, files []File) {
	open, committed := x.sets[len(x.sets)-1], (*set)(nil)
	for x.sets[0] != open && x.sets[0].window < next {
		committed = x.sets[0]
		x.sets = slices.Delete(x.sets, 0, 1)
	}
	old := x.files
	x.files, x.byGroup = make(map[string]*file, len(files)), [groups][]section{}
	maps.DeleteFunc(old, func(_ string, f *file) bool { return f.broken != nil })
	for _, loc := range files {
		f := old[loc.Name]
		if f == nil {
			f = x.openFile(loc)
		}
		if committed != nil {
			const most = 1 << 20 // slots; more are not worth their memory
			if f.traces = nil; loc.Own != nil && *loc.Own == committed.window && len(committed.traces.slots) <= most {
				f.traces = new(committed.traces)
			}
		}
		x.files[loc.Name] = f
		for g, runs := range f.dir {
			for _, blocks := range runs {
				x.byGroup[g] = append(x.byGroup[g], section{f, blocks})
			}
		}
	}
}

// openFile returns a broken file if the directory cannot be read.
func (x *Index) openFile(loc File) *file {
	dir, err := loc.readDirectory(x.read)
	f := &file{name: loc.Name, until: loc.Until, dir: dir, profiles: loc.profiles()}
	if errors.Is(err, codec.ErrVersion) {
		slog.Error("Data waits for a build that can read a fingerprint file", "file", loc.Name, "error", err)
	}
	if err != nil {
		f.broken, f.dir = err, directory{}
		for g := range Group(groups) {
			if loc.has(g) {
				f.dir[g] = [][]block{{{}}}
			}
		}
	}
	if f.profiles != nil {
		f.dir[Profiles] = [][]block{nil}
	}
	return f
}
