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
	// Places has the place of each of the Spans, once Thin has left some out. Until then it is empty, and they are in the order of their places.
	Places []uint32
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
	// Outlasts is the last step of thinning that keeps the key. That of a Caller outlasts NoSpares anyway.
	Outlasts Thinning
}

// The low bits of a span's word say how its stamp is stored. Most stamps are shortly before Keys.Base.
// The forms below nearStamp are that number of ticks before it, and take no bytes.
const (
	nearStamp   = 4 + iota // an exact stamp: its ticks before the base, above its step within its tick
	signedStamp            // the same with a sign, and signedExact above that. It may also be a stamp that only its details make exact
	shortStamp             // one that fits below shortStepAt
	wholeStamp
	stampForms
)

// stampBytes is how many follow the words for a stamp of each form.
var stampBytes = [stampForms]uint8{nearStamp: 2, signedStamp: 4, shortStamp: 4, wholeStamp: 8}

const (
	callerBit = stampForms
	checkAt   = 4
	keyAt     = checkAt + CheckBits - 8

	nearStepBits = 11
	nearTicks    = 1 << (16 - nearStepBits)
	turnsAt      = DialBits + 1 + nearStepBits

	signedExact = 1 << 29
	// The top two bits of a stamp of four or eight bytes store SpanKey.Outlasts. No bucket is high enough to need them.
	shortStepAt = 30
	wholeStepAt = 62
)

// A stored piece begins with its number of spans, above these flags.
const (
	flatFlag = 1 << iota
	sharingFlag
	placesFlag
	pieceFlags = iota
)

// Reset readies k for a piece of so many spans, whose top span ended at a time. It leaves what Spans holds.
func (k *Keys) Reset(t Trace, spans int, end int64) {
	*k = Keys{Trace: t.Prefix(), Base: AnchorStamp(span.KindProducer, end), Spans: reuse.Resize(k.Spans, spans), Places: k.Places[:0]}
}

// SpanKey returns that of the trace's span with an id. caller says that the span makes a call, or is part of one.
func (t Trace) SpanKey(id uint64, stamp Stamp, caller bool) SpanKey {
	return SpanKey{word: uint64(KeyOf(t.Hash, id)>>tagBits)<<keyAt | uint64(t.ownCheck(id))<<checkAt | callerBit*uint64(bit(caller)), stamp: stamp}
}

// Caller returns what Trace.SpanKey was told.
func (s SpanKey) Caller() bool { return s.word&callerBit != 0 }

// Flat is the Piece of an anchor whose span was counted flat. Its Node is then Keys.Service.
const Flat = 1<<32 - 1

// Anchor returns that of one of the Spans, given the number of its piece. It reports false if no fragment can name the span.
func (k *Keys) Anchor(piece uint32, i int) (End, bool) {
	s := k.Spans[i]
	a := End{Key: Key(s.word>>keyAt)<<tagBits | Key(k.Trace.Tag()), Check: Check(uint16(s.word>>checkAt))<<8 | Check(uint8(k.Trace>>tagBits)),
		Piece: piece, Node: k.place(i), Stamp: s.stamp, Top: k.Base.topEnd(), Unshared: !s.MayShare}
	if k.Flat {
		a.Piece, a.Node = Flat, uint32(k.Service)
	}
	return a, s.word != 0
}

func (k *Keys) place(i int) uint32 {
	if len(k.Places) > 0 {
		return k.Places[i]
	}
	return uint32(i)
}

// Append appends all of k but its Trace, for Read.
func (k *Keys) Append(dst []byte) []byte {
	first := len(dst)
	dst = binary.AppendUvarint(dst, uint64(len(k.Spans))<<pieceFlags|uint64(flatFlag*bit(k.Flat)|placesFlag*bit(len(k.Places) > 0)))
	if dst = binary.LittleEndian.AppendUint32(dst, uint32(k.Base)); k.Flat {
		dst = binary.LittleEndian.AppendUint16(dst, k.Service)
	}
	for _, place := range k.Places {
		dst = binary.AppendUvarint(dst, uint64(place))
	}
	word, end := len(dst), len(dst)+8*len(k.Spans)
	dst = reuse.Reserve(dst, 16*len(k.Spans))[:word+16*len(k.Spans)]
	for i := range k.Spans {
		s := &k.Spans[i]
		form, stored := s.packStamp(k.Base)
		binary.LittleEndian.PutUint64(dst[word:], s.word|form)
		binary.LittleEndian.PutUint64(dst[end:], uint64(stored))
		word, end, dst[first] = word+8, end+int(stampBytes[form]), dst[first]|byte(sharingFlag*bit(s.MayShare))
	}
	return dst[:end]
}

// packStamp returns the shortest form for the span's stamp and Outlasts, and what follows the words for it.
func (s *SpanKey) packStamp(base Stamp) (form uint64, stored Stamp) {
	ticks, step := (base-s.stamp)%dial, Stamp(s.Outlasts)
	switch {
	case s.word == 0:
		return 0, 0
	case s.stamp < dial && ticks < nearStamp && step == 0:
		return uint64(ticks), 0
	case ticks < nearTicks:
		stored = step<<shortStepAt | Stamp(s.stamp.sign())<<16 | ticks<<nearStepBits | Stamp(s.stamp.part())
		if s.stamp&message != 0 {
			stored |= signedExact | Stamp(s.stamp.middle()%steps)
		}
		if unpackSigned(stored, base) == s.stamp {
			return signedStamp - uint64(bit(stored>>16 == signedExact>>16)), stored
		}
	}
	if s.stamp < 1<<shortStepAt {
		return shortStamp, s.stamp | step<<shortStepAt
	}
	return wholeStamp, s.stamp | step<<wholeStepAt
}

func unpackSigned(stored, base Stamp) Stamp {
	s, step := stored>>16%(1<<signBits)<<signAt|(base-stored>>nearStepBits%nearTicks)%dial, stored%steps
	if stored&signedExact != 0 {
		return s | base>>turnsAt<<turnsAt | step<<(DialBits+1) | message
	}
	return s | step<<partAt
}

// Read sets k to what Append wrote, and reuses its memory.
func (k *Keys) Read(r *codec.Reader, trace TracePrefix) {
	n := r.Uvarint()
	k.Trace, k.Base, k.Flat, k.Service, k.Places = trace, Stamp(r.Uint32()), n&flatFlag != 0, 0, k.Places[:0]
	if k.Flat {
		k.Service = uint16(r.Byte()) | uint16(r.Byte())<<8
	}
	spans := int(min(n>>pieceFlags, uint64(r.Len())))
	for n&placesFlag != 0 && len(k.Places) < spans {
		k.Places = append(k.Places, uint32(r.Uvarint()))
	}
	words := r.Take(8 * spans)
	k.Spans = reuse.Resize(k.Spans, len(words)/8)
	stamps, used := r.Peek(), 0
	for i := range k.Spans {
		word := binary.LittleEndian.Uint64(words[8*i:])
		s, form := SpanKey{word: word &^ (stampForms - 1), MayShare: n&sharingFlag != 0}, word%stampForms
		from := used
		switch used += int(stampBytes[form]); {
		case used > len(stamps):
			r.Fail("keys that lack their stamps")
			k.Spans = k.Spans[:0]
			return
		case s.word == 0:
		case form < nearStamp:
			s.stamp = (k.Base - Stamp(form)) % dial
		case form == nearStamp:
			s.stamp = unpackSigned(Stamp(binary.LittleEndian.Uint16(stamps[from:]))|signedExact, k.Base)
		case form == wholeStamp:
			stored := Stamp(binary.LittleEndian.Uint64(stamps[from:]))
			s.stamp, s.Outlasts = stored%(1<<wholeStepAt), Thinning(stored>>wholeStepAt)
		default:
			stored := Stamp(binary.LittleEndian.Uint32(stamps[from:]))
			if s.stamp, s.Outlasts = stored%(1<<shortStepAt), Thinning(stored>>shortStepAt); form == signedStamp {
				s.stamp = unpackSigned(stored, k.Base)
			}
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
