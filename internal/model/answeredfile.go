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

var answeredFormat = codec.Format{Name: "list of answered anchors", Magic: "TFAA", Version: 3, Oldest: 1}

// answeredFile is one file of an Answered. It has the anchors twice, in pages by key and by piece.
// An export must see the same anchors from start to end, or it could give a span twice. So each has the number of its answer.
type answeredFile struct {
	file
	byKey, byPiece  []answeredPage
	keys            keyFilter
	spares, filters spares
	lastAnswer      uint32 // see Answered.AsOf
}

type answeredPage struct {
	linkPage
	last uint64 // its highest key or piece
}

func keyOf(e stitch.End) uint64   { return uint64(e.Key) }
func pieceOf(e stitch.End) uint64 { return uint64(e.Piece) }

// encodeAnswered sorts the anchors.
func encodeAnswered(anchors []stitch.End, answerOf func(stitch.End) uint32) []byte {
	stitch.SortByKey(anchors)
	var blobs []byte
	index := binary.AppendUvarint(nil, uint64((len(anchors)+pageEnds-1)/pageEnds))
	add := func(sorted []stitch.End, by func(stitch.End) uint64) {
		for page := range slices.Chunk(sorted, pageEnds) {
			index = binary.AppendUvarint(put(index, &blobs, encodeAnsweredPage(page, answerOf)), by(page[len(page)-1]))
		}
	}
	add(anchors, keyOf)
	add((&stitch.Links{Anchors: anchors}).ByPiece().Anchors, pieceOf)
	index = put(index, &blobs, encodeKeyFilter(anchors))
	return slices.Concat(header(answeredFormat, index), index, blobs)
}

func encodeAnsweredPage(anchors []stitch.End, answerOf func(stitch.End) uint32) []byte {
	page, before := (&stitch.Links{Anchors: anchors}).Append(nil), int64(0)
	for _, a := range anchors {
		number := int64(answerOf(a))
		page, before = binary.AppendVarint(page, number-before), number
	}
	return page
}

// scanPage calls fn with each anchor of a page, and the number of its answer. That is 0 if the page has none, as in releases before 1672ed94.
func (a *answeredFile) scanPage(at blob, fn func(anchor stitch.End, answer uint32)) error {
	b, err := a.load(at)
	l, in := new(stitch.Links), codec.NewReader(b)
	l.Merge(in, 0)
	numbered, number := in.Len() > 0, int64(0)
	for _, anchor := range l.Anchors {
		if numbered {
			number += in.Varint()
		}
		fn(anchor, uint32(number))
	}
	return cmp.Or(err, in.Err())
}

// readPage leaves out the anchors of later answers than a's last.
func (a *answeredFile) readPage(at blob, held *atomic.Int64) (*stitch.Links, error) {
	l := new(stitch.Links)
	held.Add(4 * at.size)
	return l, a.scanPage(at, func(anchor stitch.End, answer uint32) {
		if answer <= a.lastAnswer {
			l.Anchors = append(l.Anchors, anchor)
		}
	})
}

func openAnsweredFile(f file) (*answeredFile, error) {
	a := &answeredFile{file: f, lastAnswer: math.MaxUint32}
	index, at, version, err := a.index(answeredFormat, 0)
	if err != nil {
		return nil, fmt.Errorf("open a model's answered anchors: %w", err)
	}
	in := &cursor{codec.NewReader(index), at, f.size}
	n := in.Count()
	pages := make([]answeredPage, 2*n)
	for i := range pages {
		pages[i].blob, pages[i].last = in.blob(), in.Uvarint()
	}
	if a.byKey, a.byPiece = pages[:n], pages[n:]; version >= 3 {
		a.keys.blob = in.blob()
	}
	return a, in.Err()
}

func (a *answeredFile) withKey(key stitch.Key) ([]stitch.End, error) {
	if lacks, err := a.keys.lacks(a.file, &a.filters, key); lacks || err != nil {
		return nil, err
	}
	return pickFrom(pagesBetween(a.byKey, uint64(key), uint64(key)), func(p *linkPage) ([]stitch.End, error) {
		_, anchors, err := p.with(key, &a.filters, &a.spares, a.readPage)
		return anchors, err
	})
}

func (a *answeredFile) ofPieces(first, last uint32) ([]stitch.End, error) {
	pages := pagesBetween(a.byPiece, uint64(first), uint64(last))
	a.loadPages(pages)
	return pickFrom(pages, func(p *linkPage) ([]stitch.End, error) {
		all, err := a.anchorsOf(p)
		return equalRun(all, func(e stitch.End) int { return cmp.Compare(e.Piece, min(max(e.Piece, first), last)) }), err
	})
}

func (a *answeredFile) anchorsOf(p *linkPage) ([]stitch.End, error) {
	l, err := p.links.get(&a.spares, func(held *atomic.Int64) (*stitch.Links, error) { return a.readPage(p.blob, held) })
	if err != nil {
		return nil, err
	}
	return l.Anchors, nil
}

// pagesBetween returns the pages that may have a key or a piece from first to last.
func pagesBetween(pages []answeredPage, first, last uint64) []answeredPage {
	pages = pages[sort.Search(len(pages), func(i int) bool { return pages[i].last >= first }):]
	return pages[:min(sort.Search(len(pages), func(i int) bool { return pages[i].last > last })+1, len(pages))]
}

// pickFrom returns what pick takes from each page.
func pickFrom(pages []answeredPage, pick func(*linkPage) ([]stitch.End, error)) (found []stitch.End, _ error) {
	for i := range pages {
		picked, err := pick(&pages[i].linkPage)
		if err != nil {
			return nil, err
		}
		found = append(found, picked...)
	}
	return found, nil
}
