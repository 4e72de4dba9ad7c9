package stitch

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
)

var (
	colCount  = entropy.NewColumn("links/count", endKinds)
	colKey    = entropy.NewColumn("links/key", 4)
	colPiece  = entropy.NewColumn("links/piece", 4)
	colNode   = entropy.NewColumn("links/node", 3)
	colClaim  = entropy.NewColumn("links/claim", 5)
	colName   = entropy.NewColumn("links/name", 3)
	colStep   = entropy.NewColumn("links/claim", 1)
	endsOfKey = func(e End, k Key) int { return cmp.Compare(e.Key, k) }
)

// These stand in the place of a window of claims, and say what the next page has. Only the last is still written.
const (
	twinsPage = math.MinInt64 + iota
	namesPage
	checksPage
	stepsPage   // of claims
	detailsPage // of stamps
	unplacedPage
)

// Encode appends the links as a file holds them. It sorts them, and leaves out any claims.
func (l *Links) Encode(dst []byte) []byte {
	SortByKey(l.Fragments)
	SortByKey(l.Anchors)
	dst = codec.AppendBytes(append(dst, 0), entropy.Block(func(w *entropy.Writer) { (&endCoder{Stream: entropy.Stream{W: w}}).code(l) }))
	if slices.SortFunc(l.Unplaced, Unplaced.Compare); len(l.Unplaced) > 0 {
		dst = AppendUnplaced(binary.AppendVarint(dst, unplacedPage), l.Unplaced)
	}
	return dst
}

// Decode reads what Links.Encode wrote, or if old is set, the links of a model of version 2.
// It adds their bytes to usage, which may be nil. Ends are in
// order of key, and claims of window and entry. Pieces and nodes are not checked against the trees.
func Decode(b []byte, old bool, usage entropy.Usage) (*Links, error) {
	r, l, page := codec.NewReader(b), new(Links), entropy.NewReader(nil)
	next := func() *entropy.Reader {
		page.Reset(r.Bytes())
		page.Measure(usage)
		return page
	}
	switch {
	case old:
		l.Fragments = readOldEnds(r, next)
		l.Anchors = readOldEnds(r, next)
	case len(b) > 0 && b[0] == 0: // which no block's length is
		r.Byte()
		(&endCoder{Stream: entropy.Stream{R: next()}}).code(l)
		SortByKey(l.Fragments)
		SortByKey(l.Anchors)
	default:
		l.readEnds(next())
	}
	if page.Err() != nil {
		return nil, page.Err()
	}
	for r.Len() > 0 {
		switch window := r.Varint(); window {
		case twinsPage:
			l.readTwins(next())
		case checksPage:
			l.readChecks(next())
		case namesPage:
			readNames(next(), l.Claims)
		case stepsPage:
			readSteps(next(), l.Claims)
		case detailsPage:
			l.readDetails(next())
		case unplacedPage:
			l.Unplaced = ReadUnplaced(r, l.Unplaced)
		default:
			l.Claims = append(l.Claims, readClaims(next(), window, old)...)
		}
		if page.Err() != nil {
			return nil, page.Err()
		}
	}
	return l, r.Err()
}

// ByPiece returns a copy with its ends and claims in order of piece.
func (l *Links) ByPiece() *Links {
	return (&Links{Fragments: slices.Clone(l.Fragments), Anchors: slices.Clone(l.Anchors), Unplaced: l.Unplaced, Claims: slices.Clone(l.Claims)}).SortByPiece()
}

// SortByPiece is ByPiece without the copy. It returns l.
func (l *Links) SortByPiece() *Links {
	slices.SortStableFunc(l.Claims, func(a, b Claimed) int { return cmp.Compare(a.Piece, b.Piece) })
	sortByPiece(l.Fragments)
	sortByPiece(l.Anchors)
	return l
}

func byPiece(ends []End) []End { return sortByPiece(slices.Clone(ends)) }

// sortByPiece sorts plain numbers, which is several times quicker than sorting the ends. Those then move round their cycles.
func sortByPiece(sorted []End) []End {
	order := make([]uint64, len(sorted))
	for i, e := range sorted {
		order[i] = uint64(e.Piece)<<32 | uint64(i)
	}
	slices.Sort(order)
	for start, first := range sorted {
		at := start
		for from := int(uint32(order[at])); from != start; from = int(uint32(order[at])) {
			sorted[at], order[at], at = sorted[from], uint64(at), from
		}
		sorted[at], order[at] = first, uint64(at)
	}
	for from, to := 0, 1; to <= len(sorted); to++ {
		if to == len(sorted) || sorted[to].Piece != sorted[from].Piece {
			slices.SortStableFunc(sorted[from:to], func(a, b End) int { return cmp.Compare(a.Node, b.Node) })
			from = to
		}
	}
	return sorted
}

// Within returns the links of the pieces from one number up to another. l is in order of piece.
func (l *Links) Within(from, to uint32) Links {
	ofEnd := func(e *End) uint32 { return e.Piece }
	return Links{
		Fragments: within(l.Fragments, from, to, ofEnd), Anchors: within(l.Anchors, from, to, ofEnd),
		Claims: within(l.Claims, from, to, func(c *Claimed) uint32 { return c.Piece }),
	}
}

func within[T any](list []T, from, to uint32, pieceOf func(*T) uint32) []T {
	search := func(piece uint32) int {
		return sort.Search(len(list), func(i int) bool { return pieceOf(&list[i]) >= piece })
	}
	return list[search(from):search(to)]
}
