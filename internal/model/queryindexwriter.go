package model

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/group"
	"tracefold/internal/model/shared"
	"tracefold/internal/model/stitch"
)

var compressing reuse.Pool[[]byte]

// compressed returns some bytes compressed, in no more memory than they then need.
func compressed(plain []byte) []byte {
	buf := compressing.Get()
	defer compressing.Put(buf)
	*buf = compressor.EncodeAll(plain, (*buf)[:0])
	return slices.Clone(*buf)
}

// packedChunk is a chunk's groups as the query index holds them, but for what depends on the chunks before.
type packedChunk struct {
	compress    bool
	timed       bool // see Model.HasTimelines
	groups      []packedGroup
	data, plain []byte
	prefaced    bool   // see Model.mayBeLean
	preface     []byte // the outline and the links of each group
	dictionary  *shared.Dictionary
	seats
}

type packedGroup struct {
	*group.Outline
	oldest, newest  int64 // windows
	end, prefaceEnd int   // in data, and in preface
}

var packedChunks reuse.Pool[packedChunk]

func (c *packedChunk) reset(compress, timed, prefaced bool) {
	c.timed, c.prefaced, c.preface = timed, prefaced, c.preface[:0]
	c.compress, c.groups, c.data, c.paths, c.counts = compress, c.groups[:0], c.data[:0], c.paths[:0], c.counts[:0]
	c.occupants, c.dictionary = c.occupants[:0], nil
	c.sets.Reset()
}

func (g *Group) appendPlain(dst []byte, timed bool) []byte {
	if dst = g.AppendPlain(dst); timed {
		dst = g.AppendTimes(dst)
	}
	return g.AppendCoarseDurations(g.AppendShared(g.Links.Append(dst)))
}

func (c *packedChunk) add(g *unpacked, places *placer) {
	if c.plain = g.appendPlain(c.plain[:0], c.timed); c.compress {
		c.data = compressor.EncodeAll(c.plain, c.data)
	} else {
		c.data = append(c.data, c.plain...)
	}
	if c.prefaced {
		c.preface = g.Links.Append(g.AppendPlainOutline(c.preface))
	}
	c.groups = append(c.groups, packedGroup{g.Outline, slices.Min(g.windows), slices.Max(g.windows), len(c.data), len(c.preface)})
	if !g.Old {
		places.count(&c.seats, g.Group.Group)
		c.occupy(g.Group.Group, places)
		c.dictionary = cmp.Or(g.Dictionary, c.dictionary)
	}
}

// queryIndexWriter makes a query index from a model's chunks, which come in order.
type queryIndexWriter struct {
	graph
	places    *placer
	headings  []byte
	groups    int
	window    int64
	byService map[uint32]*groupList // by its FirstRow
	services  []uint32              // in order of first use

	arrangements []arrangement

	// A model with millions of fragments has an index of hundreds of MB, so its large parts go to a file as they are made.
	file    *scratch.File
	links   blobList
	byChunk blobList // the dictionary and the preface of each
	chunks  scratch.Content

	// Of the chunk at hand.
	dictionary, preface []byte
}

// blobList is some blobs that follow each other in a query index, and its references to them.
type blobList struct {
	references []byte
	stored     scratch.Content
	pending    []byte
}

func (l *blobList) add(file *scratch.File, blob []byte) {
	const pieceBytes = 1 << 20
	if l.references = put(l.references, &l.pending, blob); len(l.pending) >= pieceBytes {
		l.stored, l.pending = l.content(file), nil
	}
}

func (l *blobList) content(file *scratch.File) scratch.Content {
	return append(l.stored, file.Put(l.pending))
}

type groupList struct {
	steps []byte
	last  int
}

// add takes some of a chunk's groups.
func (w *queryIndexWriter) add(c *packedChunk) {
	out, paths, from := make([]byte, 0, len(c.data)+4*len(c.groups)+4*len(c.paths)), c.paths, 0
	w.places.keep(&c.seats)
	prefaceFrom := 0
	if c.dictionary != nil {
		w.dictionary = c.dictionary.Append(nil)
	}
	for _, g := range c.groups {
		start := len(out)
		if w.old {
			out = append(out, c.data[from:g.end]...)
		} else {
			out = codec.AppendBytes(out, c.data[from:g.end])
			places := len(out)
			for _, at := range paths[:len(g.Paths)] {
				out = at.take(out, c.counts[at.from:at.to])
			}
			if paths = paths[len(g.Paths):]; c.prefaced {
				w.preface, prefaceFrom = codec.AppendBytes(append(w.preface, c.preface[prefaceFrom:g.prefaceEnd]...), out[places:]), g.prefaceEnd
			}
		}
		from = g.end
		w.list(g, out[start:])
	}
	w.chunks = append(w.chunks, w.file.Put(out))
}

// endChunk is called once all of a chunk's groups have been added.
func (w *queryIndexWriter) endChunk() {
	w.byChunk.add(w.file, w.dictionary)
	w.byChunk.add(w.file, compressed(w.preface))
	w.dictionary, w.preface = nil, w.preface[:0]
}

// list adds a group to the catalog.
func (w *queryIndexWriter) list(g packedGroup, stored []byte) {
	for _, v := range [...]int64{g.Window - w.window, g.oldest - g.Window, g.newest - g.Window} {
		w.headings = binary.AppendVarint(w.headings, v)
	}
	entry := stitch.Entry(w.rows[g.Paths[0].Row].Op, w.old)
	w.headings = binary.LittleEndian.AppendUint32(binary.AppendUvarint(w.headings, uint64(g.Pieces)), entry)
	w.headings = reference(append(w.headings, bit(g.Fragment)), stored)
	for _, p := range g.Paths {
		service := w.owners[p.Row].FirstRow
		l := w.byService[service]
		if l == nil {
			l = new(groupList)
			w.byService[service], w.services = l, append(w.services, service)
		}
		if l.steps == nil || l.last != w.groups {
			l.steps, l.last = binary.AppendUvarint(l.steps, uint64(w.groups-l.last)), w.groups
		}
	}
	w.groups, w.window = w.groups+1, g.Window
}

// pageEnds is about how many ends a page holds.
const pageEnds = 512

// addLinks takes the model's, as stitch.Decode gave them.
func (w *queryIndexWriter) addLinks(links *stitch.Links) {
	w.links.add(w.file, (&stitch.Links{Claims: links.Claims}).Append(nil))
	pages, rest := 1+(len(links.Fragments)+len(links.Anchors))/pageEnds, *links
	w.links.references = binary.AppendUvarint(w.links.references, uint64(pages))
	var plain []byte
	for page := range pages {
		onPage := func(e stitch.End) bool { return pageOf(e.Key, pages) == page }
		l := stitch.Links{Fragments: shift(&rest.Fragments, onPage), Anchors: shift(&rest.Anchors, onPage)}
		plain = l.Append(plain[:0])
		w.links.add(w.file, plain)
	}
	w.links.add(w.file, encodeKeyFilter(links.Fragments, links.Anchors))
}

// finish returns the query index. The last blobs come before the catalog.
func (w *queryIndexWriter) finish(profiles []quickProfiles, last ...[]byte) scratch.Content {
	size := 0
	for _, a := range w.arrangements {
		for _, part := range a.parts {
			size += len(part)
		}
	}
	for _, p := range profiles {
		size += len(p.series)
	}
	blobs, tail := make([]byte, 0, size), []byte(nil)
	index := w.links.references
	index = binary.AppendUvarint(index, uint64(len(profiles)))
	for _, p := range profiles {
		index = put(codec.AppendBytes(index, p.service), &blobs, p.series)
	}
	index = binary.AppendUvarint(index, uint64(len(w.arrangements)))
	for _, a := range w.arrangements {
		index = binary.AppendUvarint(index, uint64(a.service.FirstRow))
		for _, part := range a.parts {
			index = put(index, &blobs, part)
		}
	}
	index = append(index, w.byChunk.references...)
	for _, blob := range last {
		index = put(index, &tail, blob)
	}
	catalog := append(binary.AppendUvarint(nil, uint64(w.groups)), w.headings...)
	for _, s := range w.services {
		catalog = codec.AppendBytes(binary.AppendUvarint(catalog, uint64(s)), w.byService[s].steps)
	}
	index = put(index, &tail, catalog)
	return slices.Concat(scratch.Content{scratch.Of(header(queryIndexFormat, index)), scratch.Of(index)}, w.links.content(w.file),
		scratch.Content{w.file.Put(blobs)}, w.byChunk.content(w.file), scratch.Content{scratch.Of(tail)}, w.chunks)
}

// shift removes and returns the elements at a list's start that are wanted.
func shift[T any](list *[]T, wanted func(T) bool) []T {
	n := 0
	for n < len(*list) && wanted((*list)[n]) {
		n++
	}
	first := (*list)[:n:n]
	*list = (*list)[n:]
	return first
}
