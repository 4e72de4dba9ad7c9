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
	colCount  = entropy.NewColumn("links/count", 1)
	colKey    = entropy.NewColumn("links/key", 4)
	colPiece  = entropy.NewColumn("links/piece", 4)
	colNode   = entropy.NewColumn("links/node", 3)
	colClaim  = entropy.NewColumn("links/claim", 5)
	colName   = entropy.NewColumn("links/name", 3)
	colStep   = entropy.NewColumn("links/claim", 1)
	endsOfKey = func(e End, k Key) int { return cmp.Compare(e.Key, k) }
)

// These stand in the place of a window of claims, before the pages of twins, of the claims' names, of checks, of the claims' steps and of the stamps' details.
const (
	twinsPage = math.MinInt64 + iota
	namesPage
	checksPage
	stepsPage
	detailsPage
)

// Encode appends the links as a file holds them. It sorts them.
func (l *Links) Encode(dst []byte) []byte {
	SortByKey(l.Fragments)
	SortByKey(l.Anchors)
	w, first := entropy.NewWriter(), Links{Anchors: l.Anchors}
	var twins []End
	for _, f := range l.Fragments {
		if f.Node == Twin {
			twins = append(twins, f)
		} else {
			first.Fragments = append(first.Fragments, f)
		}
	}
	first.writeEnds(w)
	dst = codec.AppendBytes(dst, w.Finish(nil))
	if len(twins) > 0 {
		writeTwins(w, twins, first.Fragments)
		dst = codec.AppendBytes(binary.AppendVarint(dst, twinsPage), w.Finish(nil))
	}
	if slices.ContainsFunc(l.Fragments, hasCheck) || slices.ContainsFunc(l.Anchors, hasCheck) {
		l.writeChecks(w)
		dst = codec.AppendBytes(binary.AppendVarint(dst, checksPage), w.Finish(nil))
	}
	if slices.ContainsFunc(l.Fragments, hasDetails) || slices.ContainsFunc(l.Anchors, hasDetails) {
		l.writeDetails(w)
		dst = codec.AppendBytes(binary.AppendVarint(dst, detailsPage), w.Finish(nil))
	}
	slices.SortFunc(l.Claims, func(a, b Claimed) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cmp.Compare(a.Entry, b.Entry), cmp.Compare(a.Shape, b.Shape),
			cmp.Compare(a.Bucket, b.Bucket), cmp.Compare(a.Piece, b.Piece))
	})
	for rest := l.Claims; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].Window == rest[0].Window {
			n++
		}
		writeClaims(w, rest[:n])
		dst = codec.AppendBytes(binary.AppendVarint(dst, rest[0].Window), w.Finish(nil))
		rest = rest[n:]
	}
	if slices.ContainsFunc(l.Claims, func(c Claimed) bool { return c.Name != 0 }) {
		writeNames(w, l.Claims)
		dst = codec.AppendBytes(binary.AppendVarint(dst, namesPage), w.Finish(nil))
	}
	if slices.ContainsFunc(l.Claims, func(c Claimed) bool { return c.Step != 0 }) {
		for _, c := range l.Claims {
			w.Uint(colStep, uint64(c.Step))
		}
		dst = codec.AppendBytes(binary.AppendVarint(dst, stepsPage), w.Finish(nil))
	}
	return dst
}

func hasCheck(e End) bool { return e.Check != 0 }

func writeNames(w *entropy.Writer, claims []Claimed) {
	var last uint32
	for _, c := range claims {
		if w.Bool(colName.In(1), c.Name == last); c.Name != last {
			w.Bits(colName, uint64(c.Name), 32)
		}
		w.Bool(colName.In(2), c.Foreign)
		last = c.Name
	}
}

func readNames(r *entropy.Reader, claims []Claimed) {
	var last uint32
	for i := range claims {
		if !r.Bool(colName.In(1)) {
			last = uint32(r.Bits(colName, 32))
		}
		claims[i].Name, claims[i].Foreign = last, r.Bool(colName.In(2))
	}
}

func writeClaims(w *entropy.Writer, claims []Claimed) {
	w.Count(colCount, len(claims))
	var last Claimed
	for _, c := range claims {
		w.Uint(colClaim, uint64(c.Entry-last.Entry))
		w.Bool(colClaim.In(1), c.Shape == last.Shape)
		if c.Shape != last.Shape {
			w.Bits(colClaim, uint64(c.Shape), 32)
			w.Bits(colClaim, uint64(c.Sketch), SketchBits)
		}
		w.Bool(colClaim.In(2), c.Tag == last.Tag)
		if c.Tag != last.Tag {
			w.Bits(colClaim, uint64(c.Tag), 16)
		}
		w.Bool(colClaim.In(4), c.Linked)
		w.Int(colClaim.In(3), int64(c.Bucket)-int64(last.Bucket))
		w.Int(colNode.In(2), int64(c.Node)-int64(last.Node))
		w.Int(colPiece.In(2), int64(c.Piece)-int64(last.Piece))
		last = c
	}
}

func readClaims(r *entropy.Reader, window int64, old bool) []Claimed {
	claims, c := make([]Claimed, r.Count(colCount)), Claimed{Claim: Claim{Window: window}}
	for i := range claims {
		c.Entry += uint32(r.Uint(colClaim))
		if !r.Bool(colClaim.In(1)) {
			if c.Shape = uint32(r.Bits(colClaim, 32)); !old {
				c.Sketch = uint32(r.Bits(colClaim, SketchBits))
			}
		}
		if !r.Bool(colClaim.In(2)) {
			c.Tag = Tag(r.Bits(colClaim, 16))
		}
		c.Linked = r.Bool(colClaim.In(4))
		c.Bucket += uint16(r.Int(colClaim.In(3)))
		c.Node += uint32(r.Int(colNode.In(2)))
		c.Piece += uint32(r.Int(colPiece.In(2)))
		claims[i] = c
	}
	return claims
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
	if old {
		l.Fragments = readOldEnds(r, next)
		l.Anchors = readOldEnds(r, next)
	} else {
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
		case detailsPage:
			l.readDetails(next())
		case namesPage:
			readNames(next(), l.Claims)
		case stepsPage:
			for i, steps := 0, next(); i < len(l.Claims); i++ {
				l.Claims[i].Step = uint16(steps.Below(colStep, 1<<claimedStepBits))
			}
		default:
			l.Claims = append(l.Claims, readClaims(next(), window, old)...)
		}
		if page.Err() != nil {
			return nil, page.Err()
		}
	}
	return l, r.Err()
}

// ByPiece returns a copy with each list in order of piece.
func (l *Links) ByPiece() *Links {
	claims := slices.Clone(l.Claims)
	slices.SortStableFunc(claims, func(a, b Claimed) int { return cmp.Compare(a.Piece, b.Piece) })
	return &Links{Fragments: byPiece(l.Fragments), Anchors: byPiece(l.Anchors), Claims: claims}
}

// byPiece sorts plain numbers, which is several times quicker than sorting the ends.
func byPiece(ends []End) []End {
	order, sorted := make([]uint64, len(ends)), make([]End, len(ends))
	for i, e := range ends {
		order[i] = uint64(e.Piece)<<32 | uint64(i)
	}
	slices.Sort(order)
	for i, word := range order {
		sorted[i] = ends[uint32(word)]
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
