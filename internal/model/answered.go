package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

var answeredFormat = codec.Format{Name: "list of answered anchors", Magic: "TFAA", Version: 3, Oldest: 1}

// Answered is the anchors that have come out of a model's SpanIndex. The file has them twice, in pages by key
// and by piece. It reads a page when that is first needed, and is safe for concurrent use. A nil one is empty.
type Answered struct {
	file
	byKey, byPiece []answeredPage
	keys           *keyFilter
	numberBlob     blob // see numbered
	held           *atomic.Int64
	spares         *spares
	more           *Answered   // see With
	outlasting     *outlasting // see OpenOutlasting
}

type answeredPage struct {
	linkPage
	last uint64 // its highest key or piece
}

func keyOf(e stitch.End) uint64   { return uint64(e.Key) }
func pieceOf(e stitch.End) uint64 { return uint64(e.Piece) }

// EncodeAnswered returns the file of some anchors, which it sorts.
func EncodeAnswered(anchors []stitch.End) []byte {
	stitch.SortByKey(anchors)
	return encodeAnswered(anchors, nil)
}

func encodeAnswered(anchors []stitch.End, numbers []byte) []byte {
	var blobs []byte
	index := binary.AppendUvarint(nil, uint64((len(anchors)+pageEnds-1)/pageEnds))
	add := func(sorted []stitch.End, by func(stitch.End) uint64) {
		for page := range slices.Chunk(sorted, pageEnds) {
			index = binary.AppendUvarint(put(index, &blobs, (&stitch.Links{Anchors: page}).Append(nil)), by(page[len(page)-1]))
		}
	}
	add(anchors, keyOf)
	add((&stitch.Links{Anchors: anchors}).ByPiece().Anchors, pieceOf)
	index = put(put(index, &blobs, encodeKeyFilter(anchors)), &blobs, numbers)
	return slices.Concat(header(answeredFormat, index), index, blobs)
}

// OpenAnswered reads the index of a file of that size.
func OpenAnswered(size int64, read func(offset, n int64) ([]byte, error)) (*Answered, error) {
	a := &Answered{file: file{size, read}, keys: new(keyFilter), held: new(atomic.Int64), spares: new(spares)}
	index, at, version, err := a.index(answeredFormat, 0)
	if err != nil {
		return nil, fmt.Errorf("open a model's answered anchors: %w", err)
	}
	in := &cursor{codec.NewReader(index), at, size}
	n := in.Count()
	pages := make([]answeredPage, 2*n)
	for i := range pages {
		pages[i].blob, pages[i].last = in.blob(), in.Uvarint()
	}
	if version > 2 {
		a.keys.blob, a.numberBlob = in.blob(), in.blob()
	}
	a.byKey, a.byPiece = pages[:n], pages[n:]
	a.held.Add(int64(100 * len(pages)))
	return a, in.Err()
}

// With returns the anchors of a and of another file. It shares the pages that either has read.
func (a *Answered) With(more *Answered) *Answered {
	if more == nil {
		return a
	}
	both := *a
	both.more = more
	return &both
}

// Bytes is about the memory that the pages hold which have been read.
func (a *Answered) Bytes() int64 {
	if a == nil {
		return 0
	}
	return a.held.Load() + a.spares.bytes.Load() + a.more.Bytes()
}

// WithKey returns the anchors that have a key.
func (a *Answered) WithKey(key stitch.Key) ([]stitch.End, error) {
	return a.outlast(func() (found []stitch.End, _ error) {
		for f := a; f != nil; f = f.more {
			if lacks, err := f.keys.lacks(f.file, f.held, key); err != nil {
				return nil, err
			} else if lacks {
				continue
			}
			pages := pagesBetween(f.byKey, uint64(key), uint64(key))
			for i := range pages {
				_, anchors, err := pages[i].with(key, f.held, f.spares, f.readLinks)
				if found = append(found, anchors...); err != nil {
					return nil, err
				}
			}
		}
		return found, nil
	})
}

// OfPieces returns the anchors of the pieces from first to last, in order of piece.
func (a *Answered) OfPieces(first, last uint32) ([]stitch.End, error) {
	return a.outlast(func() (found []stitch.End, _ error) {
		own := 0
		for f := a; f != nil; f = f.more {
			pages := pagesBetween(f.byPiece, uint64(first), uint64(last))
			for i := range pages {
				l, err := pages[i].links.get(f.spares, func(bytes *atomic.Int64) (*stitch.Links, error) { return f.readLinks(pages[i].blob, bytes) })
				if err != nil {
					return nil, err
				}
				found = append(found, equalRun(l.Anchors, func(e stitch.End) int { return cmp.Compare(e.Piece, min(max(e.Piece, first), last)) })...)
			}
			if f == a {
				own = len(found)
			}
		}
		if len(found) > own { // in the order that one file would give them
			stitch.SortByKey(found)
			found = (&stitch.Links{Anchors: found}).ByPiece().Anchors
		}
		return found, nil
	})
}

// All returns every anchor of its own file, in order of key. It keeps no page.
func (a *Answered) All() (all []stitch.End, _ error) {
	for i := range a.byKey {
		l, err := a.readLinks(a.byKey[i].blob, new(atomic.Int64))
		if all = append(all, l.Anchors...); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// pagesBetween returns the pages that may have a key or a piece from first to last.
func pagesBetween(pages []answeredPage, first, last uint64) []answeredPage {
	pages = pages[sort.Search(len(pages), func(i int) bool { return pages[i].last >= first }):]
	return pages[:min(sort.Search(len(pages), func(i int) bool { return pages[i].last > last })+1, len(pages))]
}

// ReadAnswered opens a whole file, which it keeps.
func ReadAnswered(file []byte) (*Answered, error) {
	return OpenAnswered(int64(len(file)), inMemory(file).read)
}
