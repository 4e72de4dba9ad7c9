package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/stitch"
)

var answeredFormat = codec.Format{Name: "list of answered anchors", Magic: "TFAA", Version: 2, Oldest: 1}

// Answered is the anchors that have come out of a model's Reserve. The file has them twice, in pages by key
// and by piece. It reads a page when that is first needed, and is safe for concurrent use. A nil one is empty.
type Answered struct {
	file
	byKey, byPiece []answeredPage
	held           atomic.Int64
	spares         spares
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
	var blobs []byte
	index := binary.AppendUvarint(nil, uint64((len(anchors)+pageEnds-1)/pageEnds))
	add := func(sorted []stitch.End, by func(stitch.End) uint64) {
		for page := range slices.Chunk(sorted, pageEnds) {
			index = binary.AppendUvarint(put(index, &blobs, (&stitch.Links{Anchors: page}).Append(nil)), by(page[len(page)-1]))
		}
	}
	add(anchors, keyOf)
	add((&stitch.Links{Anchors: anchors}).ByPiece().Anchors, pieceOf)
	return slices.Concat(header(answeredFormat, index), index, blobs)
}

// OpenAnswered reads the index of a file of that size.
func OpenAnswered(size int64, read func(offset, n int64) ([]byte, error)) (*Answered, error) {
	a := &Answered{file: file{size, read}}
	index, at, _, err := a.index(answeredFormat, 0)
	if err != nil {
		return nil, fmt.Errorf("open a model's answered anchors: %w", err)
	}
	in := &cursor{codec.NewReader(index), at, size}
	n := in.Count()
	pages := make([]answeredPage, 2*n)
	for i := range pages {
		pages[i].blob, pages[i].last = in.blob(), in.Uvarint()
	}
	a.byKey, a.byPiece = pages[:n], pages[n:]
	a.held.Add(int64(100 * len(pages)))
	return a, in.Err()
}

// Bytes is about the memory that the pages hold which have been read.
func (a *Answered) Bytes() int64 { return a.held.Load() + a.SpareBytes() }

// WithKey returns the anchors that have a key.
func (a *Answered) WithKey(key stitch.Key) ([]stitch.End, error) {
	if a == nil {
		return nil, nil
	}
	return a.between(a.byKey, uint64(key), uint64(key), func(p *linkPage) ([]stitch.End, error) {
		_, anchors, err := p.with(key, &a.held, &a.spares, a.readLinks)
		return anchors, err
	})
}

// OfPieces returns the anchors of the pieces from first to last, in order of piece.
func (a *Answered) OfPieces(first, last uint32) ([]stitch.End, error) {
	if a == nil {
		return nil, nil
	}
	return a.between(a.byPiece, uint64(first), uint64(last), func(p *linkPage) ([]stitch.End, error) {
		all, err := a.anchorsOf(p)
		return equalRun(all, func(e stitch.End) int { return cmp.Compare(e.Piece, min(max(e.Piece, first), last)) }), err
	})
}

// All returns every anchor, in order of key.
func (a *Answered) All() ([]stitch.End, error) {
	return a.between(a.byKey, 0, math.MaxUint64, a.anchorsOf)
}

func (a *Answered) anchorsOf(p *linkPage) ([]stitch.End, error) {
	l, err := p.links.get(&a.spares, func(held *atomic.Int64) (*stitch.Links, error) { return a.readLinks(p.blob, held) })
	return l.Anchors, err
}

// between returns what pick takes from each page that may have a key or a piece from first to last.
func (a *Answered) between(pages []answeredPage, first, last uint64, pick func(*linkPage) ([]stitch.End, error)) (found []stitch.End, _ error) {
	for i := sort.Search(len(pages), func(i int) bool { return pages[i].last >= first }); i < len(pages); i++ {
		picked, err := pick(&pages[i].linkPage)
		if err != nil {
			return nil, err
		}
		if found = append(found, picked...); pages[i].last > last {
			break
		}
	}
	return found, nil
}

// ReadAnswered opens a whole file, which it keeps.
func ReadAnswered(file []byte) (*Answered, error) {
	return OpenAnswered(int64(len(file)), inMemory(file).read)
}
