package model

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/base/scratch"
	"tracefold/internal/model/stitch"
)

var reserveFormat = codec.Format{Name: "reserve of keys", Magic: "TFRK", Version: 3, Oldest: 1}

const (
	prefixBytes = stitch.PrefixBits / 8
	tagBits     = 16
	middleBits  = stitch.KeyBits - stitch.PrefixBits - tagBits // of a key, between its prefix and its tag
	reservePage = 4096                                         // anchors
	stepBits    = 2                                            // of a stitch.Thinning
	stepsInByte = 8 / stepBits
)

// An anchor's first number has, from the lowest bit: whether a piece and tag follow, the middle of its key,
// whether the rest of its stamp follows, the low bits of that, and its node.
const (
	middleAt = 1
	longAt   = middleAt + middleBits
	stampAt  = longAt + 1
	nodeAt   = stampAt + stitch.DialBits
	lowStamp = 1 << (nodeAt - stampAt)
)

// withheld is one slot's part of a Reserve. Anchors stay in the order of their pieces, so that nothing
// is sorted or read again on the way to the commit.
type withheld struct {
	prefixes, pages []byte
	index           []byte // a reference to each page that is finished
	from            int    // where the last page starts
	last            stitch.End
	steps           int // where the byte is that says at which step the last anchors go
	staying         int // how many go at none
}

func (w *withheld) reset() {
	*w = withheld{prefixes: w.prefixes[:0], pages: w.pages[:0], index: w.index[:0]}
}

func (w *withheld) len() int { return len(w.prefixes) / prefixBytes }

// add adds an anchor whose piece is not before the last one's.
func (w *withheld) add(a stitch.End, goneAt stitch.Thinning) {
	place := w.len() % stepsInByte
	if place == 0 {
		w.steps, w.pages = len(w.pages), append(w.pages, 0)
	}
	w.pages[w.steps] |= byte(goneAt) << (stepBits * place)
	w.staying += int(bit(goneAt == stitch.Unthinned))
	w.prefixes = binary.LittleEndian.AppendUint64(w.prefixes, a.Key.Prefix())[:len(w.prefixes)+prefixBytes]
	moved, long := a.Piece != w.last.Piece || a.Key.Tag() != w.last.Key.Tag() || byte(a.Check) != byte(w.last.Check), a.Stamp >= lowStamp
	b := binary.AppendUvarint(w.pages, uint64(bit(moved))|uint64(a.Key>>tagBits)%(1<<middleBits)<<middleAt|
		uint64(bit(long))<<longAt|uint64(a.Stamp%lowStamp)<<stampAt|uint64(a.Node)<<nodeAt)
	if moved {
		b = binary.LittleEndian.AppendUint16(binary.AppendUvarint(b, uint64(a.Piece-w.last.Piece)), uint16(a.Key.Tag()))
	}
	if long {
		b = (a.Stamp / lowStamp).Append(b)
	}
	if b = binary.LittleEndian.AppendUint16(b, uint16(a.Check>>8)); moved {
		b = append(b, byte(a.Check))
	}
	if w.pages, w.last = b, a; w.len()%reservePage == 0 {
		w.endPage()
	}
}

func (w *withheld) endPage() {
	if w.from < len(w.pages) {
		w.index, w.from, w.last = reference(w.index, w.pages[w.from:]), len(w.pages), stitch.End{}
	}
}

// parts returns what spanIndexWriter.add reads.
func (w *withheld) parts() [][]byte {
	w.endPage()
	return slices.Concat(sized(w.prefixes), sized(w.pages), sized(w.index), [][]byte{binary.AppendUvarint(nil, uint64(w.staying))})
}

// spanIndexWriter joins the slots' parts of a Reserve, and copies none of them.
type spanIndexWriter struct {
	prefixes, pages scratch.Content
	prefixSum       uint32
	index           []byte
	staying         uint64
	lacking         bool // see Reserve
}

// add reads a part whose pieces are numbered from first. What is left of r is the end of from.
func (w *spanIndexWriter) add(r *codec.Reader, from scratch.Piece, first uint32) {
	next := func() ([]byte, scratch.Piece) {
		b, end := r.Bytes(), from.Len()-r.Len()
		return b, from.Slice(end-len(b), end)
	}
	prefixes, prefixesAt := next()
	_, pagesAt := next()
	index := r.Bytes()
	if w.staying += r.Uvarint(); len(prefixes) >= prefixBytes {
		w.prefixes, w.pages, w.prefixSum = append(w.prefixes, prefixesAt), append(w.pages, pagesAt), codec.ExtendChecksum(w.prefixSum, prefixes)
		w.index = append(binary.AppendUvarint(binary.AppendUvarint(w.index, uint64(first)), uint64(len(prefixes)/prefixBytes)), index...)
	}
}

func (w *spanIndexWriter) file() ReserveFile {
	if w.index == nil && !w.lacking {
		return ReserveFile{}
	}
	index := binary.AppendUvarint(nil, uint64(w.prefixes.Len()))
	if w.prefixes.Len() > 0 {
		index = binary.LittleEndian.AppendUint32(index, w.prefixSum)
	}
	index = append(append(binary.AppendUvarint(index, w.staying), bit(w.lacking)), w.index...)
	return ReserveFile{append(header(reserveFormat, index), index...), slices.Concat(w.prefixes, w.pages)}
}

// ReserveFile is the file of a Reserve, which is several times as large as its model. Head is nil if there are no anchors.
type ReserveFile struct {
	Head []byte
	Rest scratch.Content
}

func (f ReserveFile) join() ([]byte, error) {
	file := slices.Grow(f.Head, int(f.Rest.Len()))
	for _, p := range f.Rest {
		b, err := p.Bytes()
		if err != nil {
			return nil, err
		}
		file = append(file, b...)
	}
	return file, nil
}

// SpanIndex is the anchors that a model leaves out, since no fragment is known to want them. Its
// region keeps it, and answers the center's asks from it. The file has all keys' prefixes,
// and then the rest of each anchor in pages, so an ask that finds little reads little.
type SpanIndex struct {
	file
	prefixes []byte
	pages    []anchorPage
	version  byte
	staying  int64 // how many of its anchors no thinning takes out
	lacking  bool  // thinning has taken some out
}

type anchorPage struct {
	blob
	from, to   int    // its anchors
	firstPiece uint32 // of its slot
}

// OpenSpanIndex reads the prefixes in a file of that size.
func OpenSpanIndex(size int64, read func(offset, n int64) ([]byte, error)) (*SpanIndex, error) {
	r := &SpanIndex{file: file{size, read}}
	prefixes, err := r.readIndex()
	if err == nil {
		r.prefixes, err = r.load(prefixes)
	}
	return r, err
}

func (r *SpanIndex) readIndex() (prefixes blob, _ error) {
	index, at, version, err := r.index(reserveFormat, 0)
	if err != nil {
		return prefixes, fmt.Errorf("open a reserve: %w", err)
	}
	in := &cursor{codec.NewReader(index), at, r.size}
	prefixes = in.blob()
	if r.version, r.staying = version, prefixes.size/prefixBytes; version >= 3 {
		r.staying, r.lacking = int64(min(in.Uvarint(), uint64(r.staying))), in.Byte() != 0
	}
	from := 0
	for in.Len() > 0 {
		first := uint32(in.Uvarint())
		for end := from + int(min(in.Uvarint(), uint64(r.size))); from < end && in.Err() == nil; from = min(from+reservePage, end) {
			r.pages = append(r.pages, anchorPage{in.blob(), from, min(from+reservePage, end), first})
		}
	}
	if int64(from)*prefixBytes != prefixes.size {
		in.Fail("a reserve whose pages do not match its keys")
	}
	return prefixes, in.Err()
}

// Bytes is the memory that the reserve holds.
func (r *SpanIndex) Bytes() int { return 200 + len(r.prefixes) }

func (r *SpanIndex) prefix(i int) uint64 { return prefixIn(r.prefixes[i*prefixBytes:]) }

func prefixIn(b []byte) uint64 { return uint64(b[4])<<32 | uint64(binary.LittleEndian.Uint32(b)) }

// sieve has a bit for each value of some bits of a prefix. It passes those that were added, and about one in 30 of the others.
type sieve struct {
	words []uint64
	shift uint8
}

// newSieve returns one for so many prefixes, which goes by their top or their low bits.
func newSieve(prefixes int, top bool) sieve {
	width := min(bits.Len(uint(20*prefixes+64)), 28)
	return sieve{make([]uint64, 1<<width/64), uint8(stitch.PrefixBits-width) * bit(top)}
}

func (s sieve) word(prefix uint64) *uint64 {
	return &s.words[prefix>>(s.shift%64)/64&uint64(len(s.words)-1)]
}
func (s sieve) add(prefix uint64)         { *s.word(prefix) |= 1 << (prefix >> (s.shift % 64) % 64) }
func (s sieve) passes(prefix uint64) bool { return *s.word(prefix)>>(prefix>>(s.shift%64)%64)&1 == 1 }

// eachPrefix calls fn with all that some asks have.
func eachPrefix(asks [][]byte, fn func(uint64)) (err error) {
	for _, ask := range asks {
		in := stitch.ReadAsk(ask)
		for ; in.Prefix < 1<<stitch.PrefixBits; in.Next() {
			fn(in.Prefix)
		}
		err = cmp.Or(err, in.Err())
	}
	return err
}

// find returns, in order, the anchors with a prefix that is asked for. Both sides are millions and
// few match, so each is sifted by the other, and only what is left is compared.
func (r *SpanIndex) find(asks [][]byte) (hits []int, _ error) {
	const askBytes = 3 // for each prefix, at least
	size := 0
	for _, ask := range asks {
		size += len(ask)
	}
	asked := newSieve(size/askBytes, true)
	if err := eachPrefix(asks, asked.add); err != nil {
		return nil, err
	}
	for i, b := 0, r.prefixes; len(b) >= prefixBytes; i, b = i+1, b[prefixBytes:] {
		if asked.passes(prefixIn(b)) {
			hits = append(hits, i)
		}
	}
	held := newSieve(len(hits), false)
	for _, i := range hits {
		held.add(r.prefix(i))
	}
	var wanted reuse.Numbers
	wanted.Reset(0)
	err := eachPrefix(asks, func(prefix uint64) {
		if held.passes(prefix) {
			wanted.Add(prefix, 1)
		}
	})
	return slices.DeleteFunc(hits, func(i int) bool { return wanted.Find(r.prefix(i)) == 0 }), err
}

// Answer returns the anchors that any of the asks may mean, in order of key. See stitch.Ask.
func (r *SpanIndex) Answer(asks ...[]byte) (anchors []stitch.End, _ error) {
	hits, err := r.find(asks)
	if err != nil {
		return nil, err
	}
	for _, p := range r.pages {
		if len(hits) == 0 || hits[0] >= p.to {
			continue
		}
		err := r.readPage(p, func(at int, a stitch.End, _ stitch.Thinning) bool {
			if at == hits[0] {
				anchors, hits = append(anchors, a), hits[1:]
			}
			return len(hits) > 0 && hits[0] < p.to
		})
		if err != nil {
			return nil, err
		}
	}
	stitch.SortByKey(anchors)
	return anchors, nil
}

// readPage calls more with each anchor of a page and its number, until that returns false.
func (r *SpanIndex) readPage(p anchorPage, more func(at int, a stitch.End, goneAt stitch.Thinning) bool) error {
	page, err := r.load(p.blob)
	if err != nil {
		return err
	}
	in, a, steps := codec.NewReader(page), stitch.End{Piece: p.firstPiece}, byte(0)
	for at := p.from; at < p.to; at++ {
		if steps >>= stepBits; r.version >= 3 && (at-p.from)%stepsInByte == 0 {
			steps = in.Byte()
		}
		if a = r.readAnchor(in, a, r.prefix(at)); !more(at, a, stitch.Thinning(steps%(1<<stepBits))) {
			break
		}
	}
	return in.Err()
}

// readAnchor reads what withheld.add wrote in a page.
func (r *SpanIndex) readAnchor(in *codec.Reader, last stitch.End, prefix uint64) stitch.End {
	v, tag := in.Uvarint(), stitch.Key(last.Key.Tag())
	a := stitch.End{Piece: last.Piece, Node: uint32(v >> nodeAt), Stamp: stitch.Stamp(v>>stampAt) % lowStamp}
	if v&1 == 1 {
		a.Piece += uint32(in.Uvarint())
		tag = stitch.Key(in.Byte()) | stitch.Key(in.Byte())<<8
	}
	if v>>longAt&1 == 1 {
		a.Stamp += stitch.ReadStamp(in) * lowStamp
	}
	if r.version >= 2 {
		if a.Check = stitch.Check(in.Byte())<<8 | stitch.Check(in.Byte())<<16; v&1 == 1 {
			last.Check = stitch.Check(in.Byte())
		}
		a.Check |= last.Check & 0xff
	}
	a.Key = stitch.Key(prefix<<middleBits|v>>middleAt%(1<<middleBits))<<tagBits | tag
	return a
}

// Ask returns the stitch.Ask of the model's fragments, and of the tops that may seek a twin.
func (m *Model) Ask() ([]byte, error) {
	u := &unpacker{Model: m}
	if err := u.decodeLinks(); err != nil {
		return nil, err
	}
	keys := make([]stitch.Key, len(u.links.Fragments))
	for i, f := range u.links.Fragments {
		keys[i] = f.Key
	}
	for _, a := range u.links.Anchors {
		if a.Node == 0 && a.Names() {
			keys = append(keys, a.Key)
		}
	}
	slices.Sort(keys)
	return stitch.Ask(keys), nil
}

// Exchange does in one process what a region and the center do with a reserve's file and some
// asks. It returns the answered anchors, and the bytes that they would take on the link.
func Exchange(reserve []byte, asks ...[]byte) (_ *Answered, size int, _ error) {
	if reserve == nil {
		return nil, 0, nil
	}
	r, err := OpenSpanIndex(int64(len(reserve)), inMemory(reserve).read)
	if err != nil {
		return nil, 0, err
	}
	anchors, err := r.Answer(asks...)
	if err != nil || len(anchors) == 0 {
		return nil, 0, err
	}
	a, err := ReadAnswered(EncodeAnswered(anchors, nil))
	return a, len((&stitch.Links{Anchors: anchors}).Encode(nil)), err
}
