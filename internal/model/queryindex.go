package model

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
)

// A model's trees and links are coded to be small, so reading one group means decoding many. The query index has them
// again, in a form that is quick to read: each group by itself, found by service or by piece, and the links in pages by
// key. It also repeats large profiles. The center appends it to the model. For a model without one it is made on first
// use, and is not compressed.

var queryIndexFormat = codec.Format{Name: "model's query index", Magic: "TFMG", Version: 3, Oldest: 1}

var compressor, decompressor = codec.Zstd(zstd.SpeedFastest, 1<<18, 1<<30)

// queryIndex is what a query index's index says.
type queryIndex struct {
	file
	catalogBlob, claimBlob, takenBlob blob
	pages                             []linkPage                     // by the top bits of their keys
	profiles                          map[string]blob                // by service
	arrangements                      map[uint32][arrangedParts]blob // by its FirstRow
	chunks                            []queryIndexChunk              // none in version 1
	prefaced                          bool                           // whether its version has prefaces

	keys    keyFilter
	catalog lazy[*Catalog]
	claims  lazy[*stitch.Links]
	taken   lazy[map[uint32][]uint32]
}

// queryIndexChunk is what a query index has for one of the model's chunks.
type queryIndexChunk struct {
	dictionaryBlob, preface blob
	dictionary              lazy[*shared.Dictionary]
	groups                  spare[[][]byte] // see storedGroup
}

// linkPage is one page of links.
type linkPage struct {
	blob
	links spare[*stitch.Links]
	// keys is a filter of the page's keys, once it has been read. An export looks for so many keys
	// that the file's own filter lets some through to every page. This one spares reading or keeping the page for those.
	keys atomic.Pointer[stitch.Filter]
}

// with returns the ends that have a key, in a page that is in order of key. It keeps the page only if there are any.
func (p *linkPage) with(key stitch.Key, filters, of *spares, read func(blob, *atomic.Int64) (*stitch.Links, error)) (fragments, anchors []stitch.End, err error) {
	keys := p.keys.Load()
	if keys != nil && !keys.Has(uint64(key)) {
		return nil, nil, nil
	}
	byKey := func(e stitch.End) int { return cmp.Compare(e.Key, key) }
	l, err := p.links.get(of, func(bytes *atomic.Int64) (*stitch.Links, error) {
		l, err := read(p.blob, bytes)
		if err != nil {
			return nil, err
		}
		if keys == nil {
			const overhead = 64
			keys := stitch.FilterOf(l.Fragments, l.Anchors)
			keep(filters, &p.keys, &keys, overhead+8*int64(len(keys)))
		}
		if len(equalRun(l.Fragments, byKey))+len(equalRun(l.Anchors, byKey)) == 0 {
			return nil, errNoEnd
		}
		return l, nil
	})
	if errors.Is(err, errNoEnd) {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	return equalRun(l.Fragments, byKey), equalRun(l.Anchors, byKey), nil
}

var errNoEnd = errors.New("the page has no end with that key")

// Heading is what is known of a group without reading it.
type Heading struct {
	Window         int64 // of its top spans
	Oldest, Newest int64 // the windows of all its spans
	// Its pieces have the model's numbers from First up to End.
	First, End uint32
	Entry      uint32 // the stitch.Entry of its top spans
	Fragment   bool

	blob blob
}

// Bytes is the size of the group as stored, which the time to read it follows.
func (h *Heading) Bytes() int64 { return h.blob.size }

// Catalog lists a model's groups.
type Catalog struct {
	Groups    []Heading
	byService map[uint32][]byte // by its FirstRow: the steps from each of its groups to the next
	firstRows []uint32          // those, in order
}

// GroupOf returns the group that has a piece, or -1.
func (c *Catalog) GroupOf(piece uint32) int {
	if g := sort.Search(len(c.Groups), func(g int) bool { return c.Groups[g].End > piece }); g < len(c.Groups) {
		return g
	}
	return -1
}

// With returns, in order, the groups that have spans of a service, or all if that is nil.
func (c *Catalog) With(s *Service) (groups []int) {
	if s == nil {
		for g := range c.Groups {
			groups = append(groups, g)
		}
	} else if s.FirstRow < s.EndRow {
		for g, in := 0, codec.NewReader(c.byService[s.FirstRow]); in.Len() > 0; {
			g += int(in.Uvarint())
			groups = append(groups, g)
		}
	}
	return groups
}

// Group is a group, and the links of its pieces in order of piece.
type Group struct {
	*group.Group
	Links  stitch.Links
	Places [][]Place // by path; none in a model of version 2
}

// Catalog returns the list of groups.
func (m *Model) Catalog() (*Catalog, error) {
	x, err := m.openQueryIndex()
	if err != nil {
		return nil, err
	}
	return x.catalog.get(func() (*Catalog, error) {
		b, err := x.load(x.catalogBlob)
		if err != nil {
			return nil, err
		}
		in := &cursor{codec.NewReader(b), x.groupsAt(), x.size}
		if x.size == x.groupsAt() { // they have been cut off
			in.end = math.MaxInt64
		}
		c, piece, window := &Catalog{Groups: make([]Heading, in.Count()), byService: map[uint32][]byte{}}, uint32(0), int64(0)
		for g := range c.Groups {
			window += in.Varint()
			h := Heading{Window: window, Oldest: window + in.Varint(), Newest: window + in.Varint(), First: piece}
			piece += uint32(in.Uvarint())
			h.End, h.Entry, h.Fragment, h.blob = piece, in.Uint32(), in.Byte() == 1, in.blob()
			c.Groups[g] = h
		}
		for in.Len() > 0 {
			op := uint32(in.Uvarint())
			c.byService[op] = in.Bytes()
		}
		c.firstRows = slices.Sorted(maps.Keys(c.byService))
		m.held.Add(int64(len(b) + 64*(len(c.Groups)+len(c.byService))))
		return c, in.Err()
	})
}

// Group reads a group by its place in the Catalog.
func (m *Model) Group(g int) (*Group, error) {
	c, err := m.Catalog()
	if err != nil {
		return nil, err
	}
	stored, err := m.storedGroup(c, g)
	if err != nil {
		return nil, err
	}
	b, places, err := m.plainGroup(stored, nil)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(b)
	read := &Group{Group: group.ReadPlain(in, m.old)}
	if m.HasTimelines() && m.queryIndex.value.chunks == nil { // the query index is of version 1
		read.ReadOldTimes(in)
	} else if m.HasTimelines() {
		read.ReadTimes(in)
	}
	if read.Links.Merge(in, 0); m.queryIndex.value.chunks != nil {
		if read.ReadShared(in); read.Shared != nil {
			read.Dictionary, err = m.dictionary(m.chunkOf(g))
		}
	}
	if read.ReadCoarseDurations(in); m.old {
		read.Links.MarkOld()
	} else if in.Err() == nil {
		read.Places = readPlaces(places, len(read.Paths))
	}
	return read, cmp.Or(err, in.Err(), places.Err())
}

// plainGroup returns what appendPlain made of a group, perhaps in the memory of buf, and a reader of its places.
func (m *Model) plainGroup(stored, buf []byte) (plain []byte, places *codec.Reader, err error) {
	if plain, places = stored, codec.NewReader(stored); !m.old {
		plain = places.Bytes()
	}
	if m.bare < m.size {
		plain, err = decompressor.DecodeAll(plain, buf[:0])
	}
	return plain, places, cmp.Or(err, places.Err())
}

func (m *Model) chunkOf(group int) int {
	return sort.Search(len(m.chunks), func(i int) bool { return m.chunks[i].first > group }) - 1
}

func (m *Model) dictionary(chunk int) (*shared.Dictionary, error) {
	x := m.queryIndex.value
	return x.chunks[chunk].dictionary.get(func() (*shared.Dictionary, error) {
		b, err := x.load(x.chunks[chunk].dictionaryBlob)
		in := codec.NewReader(b)
		m.held.Add(5 * int64(len(b)))
		return shared.ReadDictionary(in), cmp.Or(err, in.Err())
	})
}

// Ends returns the fragments and the anchors that have a key.
func (m *Model) Ends(key stitch.Key) (fragments, anchors []stitch.End, _ error) {
	x, err := m.openQueryIndex()
	if err != nil {
		return nil, nil, err
	}
	if lacks, err := x.keys.lacks(x.file, &m.filters, key); lacks || err != nil {
		return nil, nil, err
	}
	return x.pages[pageOf(key, len(x.pages))].with(key, &m.filters, &m.spares, func(page blob, bytes *atomic.Int64) (*stitch.Links, error) {
		l, err := x.readLinks(page, bytes)
		if m.old {
			l.MarkOld()
		}
		return l, err
	})
}

func pageOf(key stitch.Key, pages int) int {
	return int(uint64(key) >> (stitch.KeyBits - 32) % (1 << 32) * uint64(pages) >> 32)
}

// Claims returns the claims on the pieces of a window, whose entries are from first to last.
func (m *Model) Claims(window int64, first, last uint32) ([]stitch.Claimed, error) {
	x, err := m.openQueryIndex()
	if err != nil {
		return nil, err
	}
	l, err := x.claims.get(func() (*stitch.Links, error) { return x.readLinks(x.claimBlob, &m.held) })
	if err != nil {
		return nil, err
	}
	return equalRun(l.Claims, func(c stitch.Claimed) int {
		return cmp.Or(cmp.Compare(c.Window, window), cmp.Compare(c.Entry, min(max(c.Entry, first), last)))
	}), nil
}

// equalRun returns the stretch of a sorted list for which compare is 0.
func equalRun[T any](list []T, compare func(T) int) []T {
	list = list[sort.Search(len(list), func(i int) bool { return compare(list[i]) >= 0 }):]
	return slices.Clip(list[:sort.Search(len(list), func(i int) bool { return compare(list[i]) > 0 })])
}

// readLinks adds to held about the memory that the links take.
func (f file) readLinks(at blob, held *atomic.Int64) (*stitch.Links, error) {
	b, err := f.load(at)
	l, in := new(stitch.Links), codec.NewReader(b)
	l.Merge(in, 0)
	held.Add(4 * int64(len(b)))
	return l, cmp.Or(err, in.Err())
}

// QueryIndex makes the model's query index, from which the center answers without decoding the model.
func (m *Model) QueryIndex() ([]byte, error) { return m.makeQueryIndex(true) }

func (m *Model) makeQueryIndex(compress bool) ([]byte, error) {
	g, err := m.graph()
	if err != nil {
		return nil, err
	}
	cells, err := m.Flat()
	if err != nil {
		return nil, err
	}
	finish, _, err := g.unpack(cells, compress, new(scratch.File), func(_ int, groups iter.Seq[*unpacked]) { groups(func(*unpacked) bool { return true }) })
	if err != nil {
		return nil, err
	}
	content, err := finish()
	if err != nil {
		return nil, err
	}
	return content.Bytes()
}

func (m *Model) openQueryIndex() (*queryIndex, error) {
	return m.queryIndex.get(func() (*queryIndex, error) {
		if m.bare < m.size {
			return m.readQueryIndex(m.file, m.bare)
		}
		b, err := m.makeQueryIndex(false)
		if err != nil {
			return nil, err
		}
		m.held.Add(int64(len(b)))
		return m.readQueryIndex(inMemory(b), 0)
	})
}

func (m *Model) readQueryIndex(f file, offset int64) (*queryIndex, error) {
	index, at, version, err := f.index(queryIndexFormat, offset)
	if err != nil {
		return nil, err
	}
	in := &cursor{codec.NewReader(index), at, f.size}
	x := &queryIndex{file: f, claimBlob: in.blob(), pages: make([]linkPage, in.Count())}
	for i := range x.pages {
		x.pages[i].blob = in.blob()
	}
	if version > 1 {
		x.keys.blob = in.blob()
	}
	x.profiles = map[string]blob{}
	for range in.Count() {
		service := in.Text()
		x.profiles[service] = in.blob()
	}
	if x.arrangements = map[uint32][arrangedParts]blob{}; m.since4 || version > 1 {
		for range in.Count() {
			service, parts := uint32(in.Uvarint()), [arrangedParts]blob{in.blob()}
			for i := 1; i < len(parts) && version > 1; i++ {
				parts[i] = in.blob()
			}
			x.arrangements[service] = parts
		}
	}
	if version > 1 {
		x.chunks, x.prefaced = make([]queryIndexChunk, len(m.chunks)), version > 2
		for i := range x.chunks {
			if x.prefaced {
				x.chunks[i].dictionaryBlob, x.chunks[i].preface = in.blob(), in.blob()
			} else {
				x.chunks[i].dictionaryBlob = lastDictionary(in, m.chunks[i].groups)
			}
		}
	}
	if !m.old {
		x.takenBlob = in.blob()
	}
	x.catalogBlob = in.blob()
	if len(x.pages) == 0 {
		in.Fail("a query index without pages")
	}
	// Each reference has the checksum of its own blob, so nothing else would show that one was taken for another.
	if in.Len() > 0 {
		in.Fail("a query index with too many references")
	}
	m.held.Add(int64(64 * (len(x.pages) + len(x.profiles) + len(x.arrangements))))
	return x, in.Err()
}

// lastDictionary reads the references to a chunk's dictionary in a query index of version 2. That has one for each 16,384
// groups, to the dictionary as it then stood, or to nothing if none of those groups had shared values.
// A dictionary only grows, so the last one serves all of the chunk's groups.
func lastDictionary(in *cursor, groups int) (last blob) {
	const groupsPerReference = 1 << 14
	for range max(1, (groups+groupsPerReference-1)/groupsPerReference) {
		if b := in.blob(); b.size > 0 {
			last = b
		}
	}
	return last
}
