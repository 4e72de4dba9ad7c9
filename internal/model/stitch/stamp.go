package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// Stamp is when one end of a cut edge ended by its own host's clock, or for a consumer, when it
// started. The two ends' stamps show whether their clocks disagree by more than a call takes,
// and whether the fragment outlasts its parent, which neither model can know alone.
//
// Its low bits count Ticks, on a dial that goes round in 137 s. That of a producer or consumer
// has a bit that says so, and above it the steps of 66 µs within the tick, and the dial's turns in 73 minutes.
// Above those it may have the details of Stamp.Detailed.
type Stamp uint64

const (
	// Tick is a Stamp's unit in nanoseconds, about 134 ms.
	Tick     = 1 << tickBits
	tickBits = 27
	// DialBits is the size of a stamp that has only ticks.
	DialBits = 10
	dial     = 1 << DialBits

	message     = Stamp(dial)
	stepBits    = 16
	turnBits    = 5
	steps       = 1 << (tickBits - stepBits) // in a tick
	messageBits = tickBits - stepBits + turnBits

	partAt   = DialBits + 1 + messageBits
	signAt   = partAt + tickBits - stepBits
	signBits = 9
	// StampBytes is enough for any stamp.
	StampBytes = 6

	// In a model of version 2, a stamp is the tick of a start, on a dial of 4.3 s.
	oldStamp    = Stamp(1 << (signAt + signBits))
	oldDialBits = 5
)

var colStamp = entropy.NewColumn("links/stamp", 2)
var colDetail = entropy.NewColumn("links/stamp", 3)

// AnchorStamp returns the stamp of a parent. Times are in Unix nanoseconds.
func AnchorStamp(kind span.Kind, end int64) Stamp { return stamp(end, kind == span.KindProducer) }

// Lasting returns a stamp with its span's hist.Fine bucket, above the bit of a message.
func (s Stamp) Lasting(bucket uint16) Stamp {
	if s&message != 0 {
		return s
	}
	return s | (Stamp(bucket)+1)<<(DialBits+1)
}

// Bucket returns what Lasting was given.
func (s Stamp) Bucket() (_ uint16, ok bool) {
	return uint16(s.middle() - 1), s.middle() != 0 && s&(message|oldStamp) == 0
}

// middle is the bits of a message's time, or of another span's duration.
func (s Stamp) middle() uint64 { return uint64(s.Plain() >> (DialBits + 1)) }

// Detailed returns a stamp with what a join needs to judge two spans of one process as their shard would have:
// the span's end to within 66 µs, and a few bits of a hash, which is 0 if there is nothing to compare. See model/details.go.
func (s Stamp) Detailed(end int64, sign uint64) Stamp {
	if sign != 0 {
		s |= Stamp(sign%(1<<signBits-1)+1) << signAt
	}
	if s&message == 0 {
		s |= Stamp(max(end>>stepBits&(steps-1), 1)) << partAt
	}
	return s
}

// Plain returns a stamp without its details.
func (s Stamp) Plain() Stamp { return s % (1 << partAt) }

func (s Stamp) part() uint64 { return uint64(s>>partAt) % steps }
func (s Stamp) sign() uint64 { return uint64(s>>signAt) % (1 << signBits) }

// InTick returns how far into its tick a stamp's time is, in nanoseconds, if it says that.
func (s Stamp) InTick() (_ int64, ok bool) {
	if s&message != 0 {
		return int64(s.middle() % steps << stepBits), true
	}
	return int64(s.part() << stepBits), s.part() != 0
}

// CompareSigns reports whether two stamps were given equal signs, or different ones. Neither holds if one has none.
func (s Stamp) CompareSigns(to Stamp) (same, other bool) {
	both := s.sign() != 0 && to.sign() != 0
	return both && s.sign() == to.sign(), both && s.sign() != to.sign()
}

// writeDetails writes what Stamp.encode leaves out of the stamps of the ends, which are in order of key.
func (l *Links) writeDetails(w *entropy.Writer) {
	optional := func(column int, v uint64, bits int) {
		if w.Bool(colDetail.In(column), v != 0); v != 0 {
			w.Bits(colDetail, v, bits)
		}
	}
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		for _, e := range ends {
			w.Uint(colDetail, e.Stamp.middle()*uint64(bit(e.Stamp&message == 0)))
			optional(1, e.Stamp.part(), signAt-partAt)
			optional(2, e.Stamp.sign(), signBits)
		}
	}
}

func (l *Links) readDetails(r *entropy.Reader) {
	optional := func(column, bits int) (v Stamp) {
		if r.Bool(colDetail.In(column)) {
			v = Stamp(r.Bits(colDetail, bits))
		}
		return v
	}
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		for i := range ends {
			if n := r.Below(colDetail, 1<<16); n > 0 {
				ends[i].Stamp = ends[i].Stamp.Lasting(uint16(n - 1))
			}
			ends[i].Stamp |= optional(1, signAt-partAt)<<partAt | optional(2, signBits)<<signAt
		}
	}
}

func hasDetails(e End) bool {
	_, lasts := e.Stamp.Bucket()
	return lasts || e.Stamp.part()|e.Stamp.sign() != 0
}

// FragmentStamp returns the stamp of a fragment's top span.
func FragmentStamp(kind span.Kind, start, end int64) Stamp {
	if kind == span.KindConsumer {
		return stamp(start, true)
	}
	return stamp(end, false)
}

func stamp(at int64, isMessage bool) Stamp {
	s := Stamp(at>>tickBits) % dial
	if isMessage {
		turn := Stamp(at>>(tickBits+DialBits)) % (1 << turnBits)
		s |= message | (turn*steps+Stamp(at>>stepBits)%steps)<<(DialBits+1)
	}
	return s
}

// Append appends the stamp for ReadStamp.
func (s Stamp) Append(dst []byte) []byte { return binary.AppendUvarint(dst, uint64(s)) }

// ReadStamp reads what Append wrote.
func ReadStamp(r *codec.Reader) Stamp { return Stamp(r.Uvarint()) }

func (s Stamp) encode(w *entropy.Writer) {
	w.Bits(colStamp, uint64(s%dial), DialBits)
	if w.Bool(colStamp.In(1), s&message != 0); s&message != 0 {
		w.Bits(colStamp, s.middle(), messageBits)
	}
}

// decodeStamp reads one of a model before version 5. old is set for version 2.
func decodeStamp(r *entropy.Reader, old bool) Stamp {
	if old {
		return oldStamp | Stamp(r.Bits(colStamp, oldDialBits))
	}
	s := Stamp(r.Bits(colStamp, DialBits))
	if r.Bool(colStamp.In(1)) {
		s |= message | Stamp(r.Bits(colStamp, messageBits))<<(DialBits+1)
	}
	return s
}

// MarkOld says that the links are those of a model of version 2. The guides that were stored with one do not.
func (l *Links) MarkOld() {
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		for i := range ends {
			ends[i].Stamp |= oldStamp
		}
	}
}

// Lag is the time from an anchor's stamp to its fragment's, but for whole turns of their dial. The zero Lag says nothing.
type Lag struct {
	time, turn int64
	Exact      bool // both stamps are. Any other is off by up to a Tick.
	Old        bool // it is from start to start
}

// Since returns the lag of a fragment with this stamp after an anchor with the other.
func (s Stamp) Since(other Stamp) Lag {
	ticks := (int64(s%dial) - int64(other%dial)) * Tick
	rest := func(s Stamp) int64 {
		above := int64(s.middle())
		return above%steps<<stepBits + above/steps*dial*Tick
	}
	switch {
	case s&other&oldStamp != 0:
		return Lag{time: ticks, turn: Tick << oldDialBits, Old: true}
	case (s|other)&oldStamp != 0:
		return Lag{}
	case s&other&message != 0:
		return Lag{time: ticks + rest(s) - rest(other), turn: dial * Tick << turnBits, Exact: true}
	}
	return Lag{time: ticks, turn: dial * Tick}
}

// Near returns the nanoseconds of the lag that are nearest to a guess, and false if it says nothing.
func (l Lag) Near(guess int64) (int64, bool) {
	if l.turn == 0 {
		return 0, false
	}
	return guess + (l.time-guess+l.turn/2)&(l.turn-1) - l.turn/2, true
}
