package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
)

// Keys is what a region's index keeps of one piece: enough of each span to make its anchor.
type Keys struct {
	Trace TracePrefix
	Base  Stamp // when the top span ended. Most of the other stamps are stored as their distance from it
	Spans []SpanKey
	// Flat means that the spans were counted flat, so they have no place in a model. They are then all of one Service.
	Flat    bool
	Service uint16 // the low bits of its hash
}

// SpanKey is one span of some Keys. The zero value is a span that no fragment can name.
type SpanKey struct {
	// From the lowest bit, word has how the stamp is stored, callerBit, and the span's own bits of its Check and of its Key.
	word  uint64
	stamp Stamp
	// MayShare means that the span is a server that may have its client's id. Once it is stored, it holds for the whole piece.
	MayShare bool
}

const (
	// The forms below nearStamp are a number of ticks before Keys.Base, and take no bytes.
	nearStamp  = 6 // two bytes: an exact stamp shortly before Keys.Base
	wholeStamp = 7 // four bytes
	stampForms = 8
	callerBit  = stampForms
	checkAt    = 4
	keyAt      = checkAt + CheckBits - 8

	// The two bytes of a nearStamp are its ticks before the base, above its place within its tick.
	nearStepBits = 11
	nearTicks    = 1 << (16 - nearStepBits)
	turnsAt      = DialBits + 1 + nearStepBits
)

// Reset readies k for a piece of so many spans, whose top span ended at a time. It leaves what Spans holds.
func (k *Keys) Reset(t Trace, spans int, end int64) {
	*k = Keys{Trace: t.Prefix(), Base: AnchorStamp(span.KindProducer, end), Spans: reuse.Resize(k.Spans, spans)}
}

// SpanKey returns that of the trace's span with an id. caller says that the span makes a call, or is part of one.
func (t Trace) SpanKey(id uint64, stamp Stamp, caller bool) SpanKey {
	return SpanKey{word: uint64(KeyOf(t.Hash, id)>>tagBits)<<keyAt | uint64(t.ownCheck(id))<<checkAt | callerBit*uint64(bit(caller)), stamp: stamp}
}

// Caller returns what Trace.SpanKey was told.
func (s SpanKey) Caller() bool { return s.word&callerBit != 0 }

// Flat is the Piece of an anchor whose span was counted flat. Its Node is then Keys.Service.
const Flat = 1<<32 - 1

// Anchor returns that of the span at a place, given the number of its piece. It reports false if no fragment can name the span.
func (k *Keys) Anchor(piece uint32, place int) (End, bool) {
	s := k.Spans[place]
	a := End{Key: Key(s.word>>keyAt)<<tagBits | Key(k.Trace.Tag()), Check: Check(uint16(s.word>>checkAt))<<8 | Check(uint8(k.Trace>>tagBits)),
		Piece: piece, Node: uint32(place), Stamp: s.stamp, Top: k.Base.topEnd(), Unshared: !s.MayShare}
	if k.Flat {
		a.Piece, a.Node = Flat, uint32(k.Service)
	}
	return a, s.word != 0
}

// Append appends all of k but its Trace, for Read.
func (k *Keys) Append(dst []byte) []byte {
	first := len(dst)
	dst = binary.LittleEndian.AppendUint32(binary.AppendUvarint(dst, uint64(len(k.Spans))<<2|uint64(bit(k.Flat))), uint32(k.Base))
	if k.Flat {
		dst = binary.LittleEndian.AppendUint16(dst, k.Service)
	}
	word, end := len(dst), len(dst)+8*len(k.Spans)
	dst = reuse.Reserve(dst, 12*len(k.Spans))[:word+12*len(k.Spans)]
	for _, s := range k.Spans {
		form := (k.Base - s.stamp) % dial
		switch exact := s.stamp >= dial; {
		case s.word == 0:
			form = 0
		case !exact && form < nearStamp:
		case exact && form < nearTicks && s.stamp>>turnsAt == k.Base>>turnsAt:
			binary.LittleEndian.PutUint16(dst[end:], uint16(form<<nearStepBits|s.stamp>>(DialBits+1)%(1<<nearStepBits)))
			form, end = nearStamp, end+2
		default:
			binary.LittleEndian.PutUint32(dst[end:], uint32(s.stamp))
			form, end = wholeStamp, end+4
		}
		binary.LittleEndian.PutUint64(dst[word:], s.word|uint64(form))
		word, dst[first] = word+8, dst[first]|byte(bit(s.MayShare))<<1
	}
	return dst[:end]
}

// Read sets k to what Append wrote, and reuses its memory.
func (k *Keys) Read(r *codec.Reader, trace TracePrefix) {
	n := r.Uvarint()
	k.Trace, k.Base, k.Flat, k.Service = trace, Stamp(r.Uint32()), n&1 == 1, 0
	if k.Flat {
		k.Service = uint16(r.Byte()) | uint16(r.Byte())<<8
	}
	words := r.Take(8 * int(min(n>>2, uint64(r.Len()))))
	k.Spans = reuse.Resize(k.Spans, len(words)/8)
	stamps, used := r.Peek(), 0
	for i := range k.Spans {
		word := binary.LittleEndian.Uint64(words[8*i:])
		s := SpanKey{word: word &^ (stampForms - 1), MayShare: n&2 != 0}
		switch form := Stamp(word % stampForms); {
		case s.word == 0:
		case form < nearStamp:
			s.stamp = (k.Base - form) % dial
		case form == nearStamp && used+2 <= len(stamps):
			near := Stamp(binary.LittleEndian.Uint16(stamps[used:]))
			s.stamp, used = k.Base>>turnsAt<<turnsAt|near%(1<<nearStepBits)<<(DialBits+1)|dial|(k.Base-near>>nearStepBits)%dial, used+2
		case form == wholeStamp && used+4 <= len(stamps):
			s.stamp, used = Stamp(binary.LittleEndian.Uint32(stamps[used:])), used+4
		default:
			r.Fail("keys that lack their stamps")
		}
		k.Spans[i] = s
	}
	r.Take(used)
}

// AppendWhole appends k with its Trace, for ReadWhole.
func (k *Keys) AppendWhole(dst []byte) []byte { return k.Append(AppendPrefix(dst, uint64(k.Trace))) }

// ReadWhole is Read for what AppendWhole wrote.
func (k *Keys) ReadWhole(r *codec.Reader) {
	k.Read(r, TracePrefix(r.Uint32())|TracePrefix(r.Byte())<<32)
}

// Flatten calls fn with the keys of a piece that is counted flat, in runs of one service. It leaves out the spans for which service reports false.
func (k *Keys) Flatten(service func(place int) (hash uint64, keep bool), fn func(*Keys)) {
	run := Keys{Trace: k.Trace, Base: k.Base, Flat: true, Spans: k.Spans[:0]}
	for place, s := range k.Spans {
		hash, keep := service(place)
		if !keep || s.word == 0 {
			continue
		}
		if len(run.Spans) > 0 && run.Service != uint16(hash) {
			fn(&run)
			run.Spans = run.Spans[:0]
		}
		run.Spans, run.Service = append(run.Spans, s), uint16(hash)
	}
	if len(run.Spans) > 0 {
		fn(&run)
	}
}
