package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
)

// Neighbouring pieces of a span index mostly have one shape, and end within a minute or so of each other. So such a piece
// is stored as its distance in time from the one before, and its top span's stamp is left out if it only moves with that.
// A trace of one span then takes 16 bytes, where it would take up to 23.

// The first number of an entry has, from the lowest bit: whether the entry follows the last in that way. If so it has
// three bytes, with whether the stamp is left out, and the distance. If not, the rest is the step from the last entry's piece.
const (
	follows = 1 << iota
	sameStamp
	distanceAt   = iota
	followBytes  = 3
	distances    = 1 << (8*followBytes - distanceAt)
	stepsInRound = dial << messageBits
)

// Page writes or reads the entries of one page of a span index, in order. The zero value is at the start of one.
type Page struct {
	count uint64 // of the last entry: its number of spans, with its flags
	base  Stamp
	top   uint32 // what it stores of its first span's stamp, if that is stored as a distance from the base

	packed Packed // scratch
}

// Append appends a piece without its trace, given the step from the last one's number.
func (p *Page) Append(dst []byte, step uint32, k Packed) []byte {
	last, r := *p, codec.NewReader(k[PrefixBytes:])
	words := p.followWords(r)
	stamps := r.Peek()
	p.top = topOf(words, stamps)
	distance := (p.base.inSteps() - last.base.inSteps() + distances/2) & (stepsInRound - 1)
	if step != 1 || p.count != last.count || p.count&(flatFlag|placesFlag) != 0 || len(words) == 0 || distance >= distances || last.baseAt(distance) != p.base {
		return append(binary.AppendUvarint(dst, uint64(step)<<1), k[PrefixBytes:]...)
	}
	first := uint32(distance)<<distanceAt | follows
	if n := topBytes(words); n > 0 && p.top == last.topAt(p.base)&(1<<(8*n)-1) {
		first, stamps = first|sameStamp, stamps[n:]
	}
	return append(append(append(dst, byte(first), byte(first>>8), byte(first>>16)), words...), stamps...)
}

// Next reads what Append wrote. It returns the step, and the piece for Keys.Read, which is valid until the next call.
func (p *Page) Next(r *codec.Reader) (step uint32, piece []byte) {
	if rest := r.Peek(); len(rest) == 0 || rest[0]&follows == 0 {
		step, piece = uint32(r.Uvarint()>>1), r.Peek()
		p.follow(r)
		return step, piece[:len(piece)-r.Len()]
	}
	first := uint32(r.Byte()) | uint32(r.Byte())<<8 | uint32(r.Byte())<<16
	base, words := p.baseAt(int64(first>>distanceAt)), takeWords(r, p.count)
	b := append(binary.LittleEndian.AppendUint32(binary.AppendUvarint(p.packed[:0], p.count), uint32(base)), words...)
	left := 0
	if first&sameStamp != 0 {
		left = topBytes(words)
		b = binary.LittleEndian.AppendUint32(b, p.topAt(base))[:len(b)+left]
	}
	stampsAt := len(b) - left
	b = append(b, r.Take(bytesOfStamps(words)-left)...)
	p.base, p.top, p.packed = base, topOf(words, b[stampsAt:]), b
	return 1, b
}

// follow reads what Keys.Append wrote, as the last entry.
func (p *Page) follow(r *codec.Reader) {
	words := p.followWords(r)
	p.top = topOf(words, r.Take(bytesOfStamps(words)))
}

// followWords is follow up to the stamps.
func (p *Page) followWords(r *codec.Reader) []byte {
	p.count, p.base = r.Uvarint(), Stamp(r.Uint32())
	r.Take(2 * int(p.count&flatFlag))
	for i := uint64(0); p.count&placesFlag != 0 && i < p.count>>pieceFlags && r.Err() == nil; i++ {
		r.Uvarint()
	}
	return takeWords(r, p.count)
}

// baseAt returns the base of a piece at some distance from the last.
func (p *Page) baseAt(distance int64) Stamp {
	return stamp((p.base.inSteps()+distance-distances/2)&(stepsInRound-1)<<stepBits, true)
}

// topAt returns the last piece's top, as it would be with another base.
func (p *Page) topAt(base Stamp) uint32 {
	if p.top%steps == 0 { // the stamp has only its tick
		return p.top
	}
	return p.top/steps*steps | uint32(max(base.middle()%steps, 1))
}

func takeWords(r *codec.Reader, count uint64) []byte {
	return r.Take(8 * int(min(count>>pieceFlags, uint64(r.Len())+1)))
}

func bytesOfStamps(words []byte) (n int) {
	for i := 0; i < len(words); i += 8 {
		n += int(stampBytes[words[i]%stampForms])
	}
	return n
}

// topBytes returns the size of Page.top in a piece with these words.
func topBytes(words []byte) int {
	if len(words) == 0 || words[0]%stampForms > signedStamp {
		return 0
	}
	return int(stampBytes[words[0]%stampForms])
}

func topOf(words, stamps []byte) uint32 {
	var b [4]byte
	copy(b[:topBytes(words)], stamps)
	return binary.LittleEndian.Uint32(b[:])
}
