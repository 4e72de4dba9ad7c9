package dedup

import (
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/span"
)

// draft is the file of a window that is not committed. It grows by a run whenever the Index's set is full.
type draft struct {
	file
	spill             // a piece for each run
	window      int64 // once it is sealed
	n           int
	listing     []byte // the body of the stored directory
	allProfiles []span.Fingerprint
}

func newDraft(space *scratch.Space) *draft {
	d := &draft{spill: spill{scratch: space.NewFile()}}
	d.file = file{File: File{Groups: make([]byte, groups/8+1)}, dir: directory{}, read: d.readAt}
	return d
}

// addRun adds the fingerprints of a set, which has some. Its blocks get filters as far as all has room.
func (d *draft) addRun(s *set, all *filters) {
	var body []byte
	var hashes []uint64
	data := make([]byte, 0, BytesEach*s.n)
	s.sorted(func(g Group, sorted []span.Fingerprint) {
		r := run{number: len(d.traces.runs), blocks: make([]block, 0, (len(sorted)+blockEntries-1)/blockEntries)}
		for fps := range slices.Chunk(sorted, blockEntries) {
			body = appendBlock(body[:0], fps)
			r.blocks = append(r.blocks, block{first: fps[0].Hash, offset: d.size() + int64(len(data)), size: len(body) + codec.Overhead})
			b := &r.blocks[len(r.blocks)-1]
			hashes = hashes[:0]
			for _, fp := range fps {
				hashes = append(hashes, fp.Hash)
			}
			all.add(b, list{hashes: hashes})
			data = blockFormat.Wrap(data, body)
			d.listing = binary.LittleEndian.AppendUint64(binary.AppendUvarint(d.listing, uint64(g)), b.first)
			d.listing = binary.AppendUvarint(d.listing, uint64(b.size))
		}
		d.Groups[g/8] |= 1 << (g % 8)
		if d.dir[g] = append(d.dir[g], r); g == profileGroup {
			d.allProfiles = append(d.allProfiles, sorted...)
		}
	})
	d.put(data)
	d.traces = traceFilters{runs: append(d.traces.runs, newTraceFilter(&s.traces))}
	d.n, d.Ends, d.listing = d.n+s.n, slices.Clone(s.ends), binary.AppendUvarint(d.listing, endOfRun)
}

// inMemory is what the draft holds: the runs that the disk has not taken, and their filters of traces.
func (d *draft) inMemory() int64 { return d.scratch.InMemory() + d.traces.bytes() }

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
	d.window, d.Directory, d.Size = window, d.size(), content.Len()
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
