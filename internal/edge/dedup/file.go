package dedup

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/codec"
)

// A file is runs of blocks and then a directory; see docs/formats/fingerprints.md.
var (
	blockFormat     = codec.Format{Name: "fingerprint block", Magic: "TFFB", Version: 1}
	directoryFormat = codec.Format{Name: "fingerprint directory", Magic: "TFFD", Version: 2, Oldest: 1}
)

const blockEntries = 2048

// File locates one stored fingerprint file.
type File struct {
	Name      string `json:"name"`
	Directory int64  `json:"directory"` // offset
	Size      int64  `json:"size"`
	// Groups has a bit for each group in the file, for when it cannot be read.
	Groups []byte `json:"groups"`
	// Profiles repeats that group's fingerprints, 8 bytes each, unless they are many.
	// Any file could hold any profile, so without this one absent file holds up all.
	Profiles []byte `json:"profiles,omitempty"`
	// Until is the last time of arrival that the file answers for. It is not stored.
	Until time.Duration `json:"-"`
	// Own is the window, if this Index made the file of it. It is not stored either.
	Own *int64 `json:"-"`
}

// has reports whether the file has fingerprints of a group.
func (f File) has(g Group) bool { return int(g/8) < len(f.Groups) && f.Groups[g/8]>>(g%8)&1 != 0 }

// profiles decodes f.Profiles.
func (f File) profiles() (sorted []uint64) {
	for fp := range slices.Chunk(f.Profiles[:len(f.Profiles)/8*8], 8) {
		sorted = append(sorted, binary.LittleEndian.Uint64(fp))
	}
	return sorted
}

func (f File) readDirectory(read ReadFunc) (directory, error) {
	data, err := read(f.Name, f.Directory, int(f.Size-f.Directory))
	if err != nil {
		return nil, err
	}
	return decodeDirectory(data)
}

// blockOf returns the one of a run's blocks that may hold a fingerprint, or -1.
func blockOf(run []block, fp uint64) int {
	return sort.Search(len(run), func(i int) bool { return run[i].first > fp }) - 1
}

// block locates the fingerprints of one group from first up to the next block's.
type block struct {
	first  uint64
	offset int64
	size   int
}

// directory lists each group's runs of blocks. Those of a run are in rising order.
type directory map[Group][][]block

// endOfRun takes the place of a group in a stored directory.
const endOfRun = groups

// draft is the runs of a file that have been made so far.
type draft struct {
	pages       int // of the set, that it has
	blocks, dir []byte
	groups      [groups/8 + 1]byte
	profiles    []uint64
}

// addRun adds the first n fingerprints of a set, but for the pages that the draft has.
func (d *draft) addRun(pages []*page, n int) {
	const bytesEach = 7
	var body []byte
	n -= d.pages * pageKeys
	if cap(d.blocks)-len(d.blocks) < bytesEach*n {
		d.blocks = append(make([]byte, 0, len(d.blocks)+bytesEach*(n+n/4)), d.blocks...)
	}
	sorted(pages[d.pages:], n, func(g Group, sorted []uint64) {
		d.groups[g/8] |= 1 << (g % 8)
		for fps := range slices.Chunk(sorted, blockEntries) {
			body = appendBlock(body[:0], fps)
			d.blocks = blockFormat.Wrap(d.blocks, body)
			d.dir = binary.LittleEndian.AppendUint64(binary.AppendUvarint(d.dir, uint64(g)), fps[0])
			d.dir = binary.AppendUvarint(d.dir, uint64(len(body)+codec.Overhead))
		}
		if g == Profiles {
			d.profiles = append(d.profiles, sorted...)
		}
	})
	d.pages, d.dir = len(pages), binary.AppendUvarint(d.dir, endOfRun)
}

// Prepare does most of Sealed.Encode's work ahead of the seal, once a window. It changes no verdict.
func (x *Index) Prepare() {
	const least = 16 // pages, for a second run to be worth the reads that it may cost
	if s := x.sets[len(x.sets)-1]; s.draft.pages == 0 && s.n/pageKeys >= least {
		s.draft.addRun(s.pages[:s.n/pageKeys], s.n/pageKeys*pageKeys)
	}
}

// Encode returns the file's content, which must not be changed, and a File that names it.
// It may be called from any one goroutine at a time.
func (s *Sealed) Encode(name string) ([]byte, File) {
	if s.data == nil {
		d := s.set.draft
		d.addRun(s.set.pages, s.set.n)
		s.data = directoryFormat.Wrap(d.blocks, d.dir)
		s.file = File{Directory: int64(len(d.blocks)), Size: int64(len(s.data)), Groups: slices.Clone(d.groups[:])}
		if slices.Sort(d.profiles); len(d.profiles) <= s.MostProfiles {
			for _, fp := range d.profiles {
				s.file.Profiles = binary.LittleEndian.AppendUint64(s.file.Profiles, fp)
			}
		}
	}
	s.file.Name = name
	return s.data, s.file
}

// appendBlock writes the gaps between sorted fingerprints, each in as many
// bits as the widest needs.
func appendBlock(dst []byte, fps []uint64) []byte {
	var all uint64
	for i := 1; i < len(fps); i++ {
		all |= fps[i] - fps[i-1]
	}
	width := bits.Len64(all)
	dst = append(binary.AppendUvarint(dst, uint64(len(fps))), byte(width))
	var word uint64
	used := 0
	for i := 1; i < len(fps); i++ {
		gap := fps[i] - fps[i-1]
		word |= gap << used
		if used += width; used >= 64 {
			dst = binary.LittleEndian.AppendUint64(dst, word)
			used -= 64
			word = gap >> (width - used)
		}
	}
	return binary.LittleEndian.AppendUint64(dst, word)
}

func decodeBlock(b []byte, first uint64) ([]uint64, error) {
	body, err := blockFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(body)
	n, width := r.Uvarint(), int(r.Byte())
	if n == 0 || n > blockEntries || width > 64 {
		r.Fail("bad fingerprint block header")
		return nil, r.Err()
	}
	fps := append(make([]uint64, 0, n), first)
	word, used := r.Uint64(), 0
	for range n - 1 {
		gap := word >> used
		if used += width; used >= 64 {
			word = r.Uint64()
			used -= 64
			gap |= word << (width - used)
		}
		first += gap & (1<<width - 1)
		fps = append(fps, first)
	}
	return fps, r.Err()
}

func decodeDirectory(b []byte) (directory, error) {
	body, err := directoryFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	dir, begun := directory{}, map[Group]bool{}
	var offset int64
	r := codec.NewReader(body)
	for r.Len() > 0 {
		n := r.Uvarint()
		if n == endOfRun {
			clear(begun)
			continue
		}
		g, first, size := Group(n), r.Uint64(), r.Uvarint()
		if n >= groups || size > 16*blockEntries {
			r.Fail("bad fingerprint directory entry")
			break
		}
		if !begun[g] {
			begun[g], dir[g] = true, append(dir[g], nil)
		}
		run := &dir[g][len(dir[g])-1]
		*run, offset = append(*run, block{first, offset, int(size)}), offset+int64(size)
	}
	return dir, r.Err()
}
