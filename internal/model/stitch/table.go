package stitch

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/bits"
	"slices"
	"sync"

	"tracefold/internal/codec"
	"tracefold/internal/entropy"
)

var (
	colCount  = entropy.NewColumn("links/count", 1)
	colKey    = entropy.NewColumn("links/key", 2)
	colPiece  = entropy.NewColumn("links/piece", 3)
	colNode   = entropy.NewColumn("links/node", 3)
	colStamp  = entropy.NewColumn("links/stamp", 1)
	colClaim  = entropy.NewColumn("links/claim", 5)
	endsOfKey = func(e End, k Key) int { return cmp.Compare(e.Key, k) }
)

// pageEnds is about how many ends a page holds. A look-up decodes one page.
const pageEnds = 1024

// Encode appends the links as a file holds them. It sorts them.
func (l *Links) Encode(dst []byte) []byte {
	w := entropy.NewWriter()
	dst = appendEnds(w, appendEnds(w, dst, l.Fragments), l.Anchors)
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
	return dst
}

// appendEnds writes ends in order of key, in 2^n pages by the key's top n bits.
func appendEnds(w *entropy.Writer, dst []byte, ends []End) []byte {
	slices.SortFunc(ends, func(a, b End) int {
		if a.Key != b.Key {
			return cmp.Compare(a.Key, b.Key)
		}
		return cmp.Or(cmp.Compare(a.Piece, b.Piece), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Stamp, b.Stamp))
	})
	pageBits := bits.Len(uint(len(ends) / pageEnds))
	dst = binary.AppendUvarint(dst, 1<<pageBits)
	for page := range Key(1) << pageBits {
		last := End{Key: page << (KeyBits - pageBits)}
		n, _ := slices.BinarySearchFunc(ends, (page+1)<<(KeyBits-pageBits), endsOfKey)
		w.Count(colCount, n)
		for _, e := range ends[:n] {
			if w.Uint(colKey, uint64(e.Key-last.Key)); e.Key == last.Key {
				w.Uint(colPiece.In(1), uint64(e.Piece-last.Piece))
			} else {
				w.Uint(colPiece, uint64(e.Piece))
			}
			w.Uint(colNode, uint64(e.Node))
			w.Bits(colStamp, uint64(e.Stamp), stampBits)
			last = e
		}
		dst, ends = codec.AppendBytes(dst, w.Finish(nil)), ends[n:]
	}
	return dst
}

func readEnds(r *entropy.Reader, first Key) []End {
	ends, last := make([]End, r.Count(colCount)), End{Key: first}
	for i := range ends {
		if step := Key(r.Uint(colKey)); step == 0 {
			last.Piece += uint32(r.Uint(colPiece.In(1)))
		} else {
			last.Key, last.Piece = last.Key+step, uint32(r.Uint(colPiece))
		}
		last.Node = uint32(r.Uint(colNode))
		last.Stamp = Stamp(r.Bits(colStamp, stampBits))
		ends[i] = last
	}
	return ends
}

func writeClaims(w *entropy.Writer, claims []Claimed) {
	w.Count(colCount, len(claims))
	var last Claimed
	for _, c := range claims {
		w.Uint(colClaim, uint64(c.Entry-last.Entry))
		if w.Bool(colClaim.In(1), c.Shape == last.Shape); c.Shape != last.Shape {
			w.Bits(colClaim, uint64(c.Shape), 32)
		}
		if w.Bool(colClaim.In(2), c.Tag == last.Tag); c.Tag != last.Tag {
			w.Bits(colClaim, uint64(c.Tag), 16)
		}
		w.Bool(colClaim.In(4), c.Linked)
		w.Int(colClaim.In(3), int64(c.Bucket)-int64(last.Bucket))
		w.Int(colNode.In(2), int64(c.Node)-int64(last.Node))
		w.Int(colPiece.In(2), int64(c.Piece)-int64(last.Piece))
		last = c
	}
}

func readClaims(r *entropy.Reader, window int64) []Claimed {
	claims, c := make([]Claimed, r.Count(colCount)), Claimed{Claim: Claim{Window: window}}
	for i := range claims {
		c.Entry += uint32(r.Uint(colClaim))
		if !r.Bool(colClaim.In(1)) {
			c.Shape = uint32(r.Bits(colClaim, 32))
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

// Table is a file's links. It decodes a page when it is first needed, and is
// safe for concurrent use. Pieces and nodes are not checked against the trees.
type Table struct {
	Fragments, Anchors Pages
	claims             map[int64]func() ([]Claimed, error)
	windows            []int64
}

// Pages are ends in order of key.
type Pages []func() ([]End, error)

// Open reads what Links.Encode wrote. Pages that are decoded add their bytes to usage, which may be nil.
func Open(b []byte, usage entropy.Usage) (*Table, error) {
	r, t := codec.NewReader(b), &Table{claims: map[int64]func() ([]Claimed, error){}}
	for _, pages := range []*Pages{&t.Fragments, &t.Anchors} {
		n := r.Count()
		if bits.OnesCount(uint(n)) != 1 {
			r.Fail("a bad number of pages")
			break
		}
		for page := range n {
			first := Key(page) * (1 << KeyBits / Key(n))
			*pages = append(*pages, lazy(r.Bytes(), usage, func(r *entropy.Reader) []End { return readEnds(r, first) }))
		}
	}
	for r.Len() > 0 {
		window := r.Varint()
		t.windows = append(t.windows, window)
		t.claims[window] = lazy(r.Bytes(), usage, func(r *entropy.Reader) []Claimed { return readClaims(r, window) })
	}
	return t, r.Err()
}

func lazy[T any](block []byte, usage entropy.Usage, read func(*entropy.Reader) T) func() (T, error) {
	return sync.OnceValues(func() (T, error) {
		r := entropy.NewReader(block)
		r.Measure(usage)
		v := read(r)
		return v, r.Err()
	})
}

// Find returns the ends that have a key.
func (p Pages) Find(key Key) ([]End, error) {
	ends, err := p[int(key>>(KeyBits+1-bits.Len(uint(len(p)))))&(len(p)-1)]()
	i, _ := slices.BinarySearchFunc(ends, key, endsOfKey)
	j := i
	for j < len(ends) && ends[j].Key == key {
		j++
	}
	return ends[i:j], err
}

// Claims returns the claims on pieces of a window and entry.
func (t *Table) Claims(window int64, entry uint32) ([]Claimed, error) {
	page := t.claims[window]
	if page == nil {
		return nil, nil
	}
	claims, err := page()
	byEntry := func(c Claimed, e uint32) int { return cmp.Compare(c.Entry, e) }
	i, _ := slices.BinarySearchFunc(claims, entry, byEntry)
	n, _ := slices.BinarySearchFunc(claims[i:], entry+1, byEntry)
	return claims[i : i+n], err
}

// ByPiece returns all links, each list in order of piece.
func (t *Table) ByPiece() (*Links, error) {
	fragments, err1 := t.Fragments.byPiece()
	anchors, err2 := t.Anchors.byPiece()
	l := &Links{Fragments: fragments, Anchors: anchors}
	for _, window := range t.windows {
		claims, err := t.claims[window]()
		if err != nil {
			return nil, err
		}
		l.Claims = append(l.Claims, claims...)
	}
	slices.SortFunc(l.Claims, func(a, b Claimed) int { return cmp.Compare(a.Piece, b.Piece) })
	return l, errors.Join(err1, err2)
}

func (p Pages) byPiece() (all []End, _ error) {
	for _, page := range p {
		ends, err := page()
		if err != nil {
			return nil, err
		}
		all = append(all, ends...)
	}
	slices.SortFunc(all, func(a, b End) int {
		return cmp.Compare(uint64(a.Piece)<<32|uint64(a.Node), uint64(b.Piece)<<32|uint64(b.Node))
	})
	return all, nil
}
