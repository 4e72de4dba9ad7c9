package dedup

import (
	"encoding/binary"
	"slices"
	"time"

	"tracefold/internal/base/codec"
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
	// Latest is a time after which nothing in a legacy file ends, but for bad clocks.
	Latest int64 `json:"-"`
	// Own is the window, if this Index made the file of it.
	Own *int64 `json:"-"`
}

// Legacy reports whether the file is of a release up to 2416ff7, which stored only hashes, and no ticks.
func (f *File) Legacy() bool { return len(f.Ends) == 0 }

// MayHold goes by k's group and tick.
func (f *File) MayHold(k Key) bool {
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

// directory lists each group's runs.
type directory map[Group][]run

// run is the fingerprints of one group that were sorted together.
type run struct {
	blocks []block // in rising order
	number int     // of the run in its file, if this Index made that
}

// endOfRun takes the place of a group in a stored directory.
const endOfRun = groups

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
			begun[g], dir[g] = true, append(dir[g], run{})
		}
		last := &dir[g][len(dir[g])-1]
		last.blocks, offset = append(last.blocks, block{first: first, offset: offset, size: int(size)}), offset+int64(size)
	}
	if r.Err() != nil {
		return nil, r.Err()
	}
	return dir, nil
}
