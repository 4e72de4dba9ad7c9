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
	byKey, byPiece  []answeredPage
	held            atomic.Int64
	spares, filters spares

	// See AsOf.
	lastAnswer uint32
	reopen     func(failure error) (*Answered, error)
	successor  atomic.Pointer[Answered]
}

type answeredPage struct {
	linkPage
	last uint64 // its highest key or piece
}

func keyOf(e stitch.End) uint64   { return uint64(e.Key) }
func pieceOf(e stitch.End) uint64 { return uint64(e.Piece) }

// EncodeAnswered returns the file of some anchors, which it sorts. answers has the number of the answer that brought each key.
func EncodeAnswered(anchors []stitch.End, answers map[stitch.Key]uint32) []byte {
	stitch.SortByKey(anchors)
	var blobs []byte
	index := binary.AppendUvarint(nil, uint64((len(anchors)+pageEnds-1)/pageEnds))
	add := func(sorted []stitch.End, by func(stitch.End) uint64) {
		for page := range slices.Chunk(sorted, pageEnds) {
			index = binary.AppendUvarint(put(index, &blobs, encodeAnsweredPage(page, answers)), by(page[len(page)-1]))
		}
	}
	add(anchors, keyOf)
	add((&stitch.Links{Anchors: anchors}).ByPiece().Anchors, pieceOf)
	return slices.Concat(header(answeredFormat, index), index, blobs)
}

func encodeAnsweredPage(anchors []stitch.End, answers map[stitch.Key]uint32) []byte {
	page, before := (&stitch.Links{Anchors: anchors}).Append(nil), int64(0)
	for _, a := range anchors {
		number := int64(answers[a.Key])
		page, before = binary.AppendVarint(page, number-before), number
	}
	return page
}

// scanPage calls fn with each anchor of a page, and the number of its answer. That is 0 if an earlier release wrote the page.
func (a *Answered) scanPage(at blob, fn func(anchor stitch.End, answer uint32)) error {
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
func (a *Answered) readPage(at blob, held *atomic.Int64) (*stitch.Links, error) {
	l := new(stitch.Links)
	held.Add(4 * at.size)
	return l, a.scanPage(at, func(anchor stitch.End, answer uint32) {
		if answer <= a.lastAnswer {
			l.Anchors = append(l.Anchors, anchor)
		}
	})
}

// Numbered returns what EncodeAnswered was given.
func (a *Answered) Numbered() (anchors []stitch.End, answers map[stitch.Key]uint32, err error) {
	answers = map[stitch.Key]uint32{}
	for i := 0; i < len(a.byKey) && err == nil; i++ {
		err = a.scanPage(a.byKey[i].blob, func(anchor stitch.End, answer uint32) {
			anchors, answers[anchor.Key] = append(anchors, anchor), answer
		})
	}
	return anchors, answers, err
}

// AsOf makes a outlast its file, which each later answer replaces with a fuller one. Call it before any anchor is read.
// When a read fails, reopen opens the file that has taken its place, of which only the answers up to last then count.
func (a *Answered) AsOf(last uint32, reopen func(failure error) (*Answered, error)) {
	a.lastAnswer, a.reopen = last, reopen
}

// latest returns a, or what has taken its place.
func (a *Answered) latest() *Answered {
	for a.successor.Load() != nil {
		a = a.successor.Load()
	}
	return a
}

func (a *Answered) fromLatest(read func(*Answered) ([]stitch.End, error)) ([]stitch.End, error) {
	for a != nil {
		a = a.latest()
		found, err := read(a)
		if err == nil || a.reopen == nil {
			return found, err
		}
		next, err := a.reopen(err)
		if err != nil {
			return nil, err
		}
		a.successor.CompareAndSwap(nil, next)
		a.spares.drop()
		a.filters.drop()
	}
	return nil, nil
}

// OpenAnswered reads the index of a file of that size.
func OpenAnswered(size int64, read func(offset, n int64) ([]byte, error)) (*Answered, error) {
	a := &Answered{file: file{size, read}, lastAnswer: math.MaxUint32}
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
func (a *Answered) Bytes() int64 { return a.held.Load() + a.SpareBytes() + a.FilterBytes() }

// WithKey returns the anchors that have a key.
func (a *Answered) WithKey(key stitch.Key) ([]stitch.End, error) {
	return a.fromLatest(func(a *Answered) ([]stitch.End, error) { return a.withKey(key) })
}

func (a *Answered) withKey(key stitch.Key) ([]stitch.End, error) {
	return a.between(a.byKey, uint64(key), uint64(key), func(p *linkPage) ([]stitch.End, error) {
		_, anchors, err := p.with(key, &a.filters, &a.spares, a.readPage)
		return anchors, err
	})
}

// OfPieces returns the anchors of the pieces from first to last, in order of piece.
func (a *Answered) OfPieces(first, last uint32) ([]stitch.End, error) {
	return a.fromLatest(func(a *Answered) ([]stitch.End, error) { return a.ofPieces(first, last) })
}

func (a *Answered) ofPieces(first, last uint32) ([]stitch.End, error) {
	return a.between(a.byPiece, uint64(first), uint64(last), func(p *linkPage) ([]stitch.End, error) {
		all, err := a.anchorsOf(p)
		return equalRun(all, func(e stitch.End) int { return cmp.Compare(e.Piece, min(max(e.Piece, first), last)) }), err
	})
}

func (a *Answered) anchorsOf(p *linkPage) ([]stitch.End, error) {
	l, err := p.links.get(&a.spares, func(held *atomic.Int64) (*stitch.Links, error) { return a.readPage(p.blob, held) })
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
