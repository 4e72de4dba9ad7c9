package dedup

import (
	"encoding/binary"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/span"
)

// A file is runs of blocks and then a directory; see docs/internals/formats/fingerprints.md.
var directoryFormat = codec.Format{Name: "fingerprint directory", Magic: "TFFD", Version: 3, Oldest: 1}

// File locates one stored fingerprint file.
type File struct {
	Name      string `json:"name"`
	Directory int64  `json:"directory"` // offset
	Size      int64  `json:"size"`
	// Groups has a bit for each group in the file, and Ends has the tick of each fingerprint.
	Groups []byte `json:"groups"`
	Ends   Ticks  `json:"ends,omitempty"`
	// Profiles repeats that group's fingerprints, unless they are many or old, so that no profile waits for an absent file.
	Profiles []byte `json:"profiles,omitempty"`

	// The rest is not stored.

	// Until is the last time of arrival within the file's duplicate horizon.
	Until time.Duration `json:"-"`
	// Old says that the region is past that time.
	Old bool `json:"-"`
	// Latest is a time after which nothing in a narrow file ends, but for bad clocks.
	Latest int64 `json:"-"`
	// Own is the window, if this Index made the file of it.
	Own *int64 `json:"-"`
}

// Narrow reports whether the file is of a release up to 2416ff7, which stored only hashes, and no ticks.
func (f *File) Legacy() bool { return len(f.Ends) == 0 }

// mayHold goes by k's group and tick.
func (f *File) mayHold(k Key) bool {
	if int(k.group/8) >= len(f.Groups) || f.Groups[k.group/8]>>(k.group%8)&1 == 0 {
		return false
	}
	_, found := f.Ends.find(k.tick)
	return found || f.Legacy()
}

// profiles decodes f.Profiles.
func (f *File) profiles() (l list) {
	size := BytesEach
	if f.Legacy() {
		size = 8
	}
	for fp := range slices.Chunk(f.Profiles[:len(f.Profiles)/size*size], size) {
		if l.hashes = append(l.hashes, binary.LittleEndian.Uint64(fp)); !f.Legacy() {
			l.checks = append(l.checks, binary.LittleEndian.Uint16(fp[8:]))
		}
	}
	return l
}

func (f *File) readDirectory(read ReadFunc) (directory, error) {
	data, err := read(f.Name, f.Directory, int(f.Size-f.Directory))
	if err != nil {
		return nil, err
	}
	return decodeDirectory(data)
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
	profiles    []span.Fingerprint
}

// addRun adds the first n fingerprints of a set, but for the pages that the draft has.
func (d *draft) addRun(pages []*page, n int) {
	const bytesEach = BytesEach - 1 // in a large file
	var body []byte
	n -= d.pages * pageKeys
	if cap(d.blocks)-len(d.blocks) < bytesEach*n {
		d.blocks = append(make([]byte, 0, len(d.blocks)+bytesEach*(n+n/4)), d.blocks...)
	}
	sorted(pages[d.pages:], n, func(g Group, sorted []span.Fingerprint) {
		d.groups[g/8] |= 1 << (g % 8)
		for fps := range slices.Chunk(sorted, blockEntries) {
			body = appendBlock(body[:0], fps)
			d.blocks = blockFormat.Wrap(d.blocks, body)
			d.dir = binary.LittleEndian.AppendUint64(binary.AppendUvarint(d.dir, uint64(g)), fps[0].Hash)
			d.dir = binary.AppendUvarint(d.dir, uint64(len(body)+codec.Overhead))
		}
		if g == profileGroup {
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

// Encode returns the file's content, and a File that names it. It keeps neither, as they would take
// nearly as much memory again as the fingerprints do. It may be called from any one goroutine at a time.
func (s *Sealed) Encode(name string) ([]byte, File) {
	d := s.draft
	s.draft = draft{}
	d.addRun(s.set.pages, s.set.n)
	data := directoryFormat.Wrap(d.blocks, d.dir)
	file := File{Name: name, Directory: int64(len(d.blocks)), Size: int64(len(data)), Groups: slices.Clone(d.groups[:]), Ends: s.set.ends}
	if slices.SortFunc(d.profiles, byHash); len(d.profiles) <= s.MostProfiles {
		for _, fp := range d.profiles {
			file.Profiles = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(file.Profiles, fp.Hash), fp.Check)
		}
	}
	return data, file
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
	if r.Err() != nil {
		return nil, r.Err()
	}
	return dir, nil
}
