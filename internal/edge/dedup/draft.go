package dedup

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/span"
)

// draft is the file of a window that is not committed. It grows by a run whenever the Index's set is full.
// The runs wait in a scratch file, and are searched as those of a stored file are.
type draft struct {
	file
	window      int64 // once it is sealed
	n           int
	scratch     *scratch.File
	content     scratch.Content // a piece for each run
	listing     []byte          // the body of the stored directory
	allProfiles []span.Fingerprint
}

func newDraft(space *scratch.Space) *draft {
	d := &draft{scratch: space.NewFile()}
	d.file = file{File: File{Groups: make([]byte, groups/8+1), ProfileHash: 1}, dir: directory{}, read: d.readAt}
	return d
}

// readAt reads some bytes of one run.
func (d *draft) readAt(_ string, offset int64, size int) ([]byte, error) {
	runs, at := d.content, int(offset)
	for ; at >= runs[0].Len(); runs = runs[1:] {
		at -= runs[0].Len()
	}
	return runs[0].Slice(at, at+size).Bytes()
}

// addRun adds the fingerprints of a set, which has some.
func (d *draft) addRun(s *set, all *filters) {
	traces := &traceFilter{filter: newFilter(s.traces.n)}
	for _, e := range s.traces.slots {
		if e.key != 0 {
			traces.add(e.key)
		}
	}
	var body []byte
	data := make([]byte, 0, BytesEach*s.n)
	s.sorted(func(g Group, sorted []span.Fingerprint) {
		r := run{traces: traces, blocks: make([]block, 0, (len(sorted)+blockEntries-1)/blockEntries)}
		for fps := range slices.Chunk(sorted, blockEntries) {
			body = appendBlock(body[:0], fps)
			r.blocks = append(r.blocks, block{first: fps[0].Hash, offset: d.Directory + int64(len(data)), size: len(body) + codec.Overhead, filter: newFilter(len(fps))})
			b := &r.blocks[len(r.blocks)-1]
			for _, fp := range fps {
				b.filter.add(fp.Hash)
			}
			all.keep(&b.filter)
			data = blockFormat.Wrap(data, body)
			d.listing = binary.LittleEndian.AppendUint64(binary.AppendUvarint(d.listing, uint64(g)), b.first)
			d.listing = binary.AppendUvarint(d.listing, uint64(b.size))
		}
		d.Groups[g/8] |= 1 << (g % 8)
		if d.dir[g] = append(d.dir[g], r); g == profileGroup {
			d.allProfiles = append(d.allProfiles, sorted...)
		}
	})
	all.keep(&traces.filter)
	d.traces, d.asked, d.Ends = append(d.traces, traces), 0, slices.Clone(s.ends)
	d.n, d.Directory = d.n+s.n, d.Directory+int64(len(data))
	d.content, d.listing = append(d.content, d.scratch.Put(data)), binary.AppendUvarint(d.listing, endOfRun)
}

// Sealed is the fingerprints of one window that takes no more. It is safe for concurrent use.
type Sealed struct {
	Doubts
	// MostProfiles is the most fingerprints that Encode puts in File.Profiles.
	MostProfiles int

	window   int64
	n        int
	content  scratch.Content
	file     File
	profiles []span.Fingerprint // in rising order
}

// seal ends the file with its directory.
func (d *draft) seal(window int64) *Sealed {
	content := append(slices.Clip(d.content), scratch.Of(directoryFormat.Wrap(nil, d.listing)))
	d.window, d.Size = window, content.Len()
	slices.SortFunc(d.allProfiles, byHash)
	return &Sealed{window: window, n: d.n, content: content, file: d.File, profiles: d.allProfiles}
}

// Len is the number of fingerprints.
func (s *Sealed) Len() int { return s.n }

// Encode returns the file's content, and a File that names it. The content
// can be opened until the Index hears of the window's commit, or is closed.
func (s *Sealed) Encode(name string) (scratch.Content, File) {
	file := s.file
	if file.Name = name; len(s.profiles) <= s.MostProfiles {
		for _, fp := range s.profiles {
			file.Profiles = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(file.Profiles, fp.Hash), fp.Check)
		}
	}
	return s.content, file
}
