package stitch

import (
	"encoding/binary"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// Stamp is when one end of a split edge ended by its own host's clock, or for a consumer, when it
// started. The two ends' stamps show whether their clocks disagree by more than a call takes,
// and whether the fragment outlasts its parent, which neither model can know alone.
//
// Its low bits count Ticks, on a dial that goes round in 137 s. The two ends of a call or a message may have
// different clocks, so the stamp of a client, server, producer or consumer is exact.
// It has a bit that says so, and above it the steps of 66 µs within the tick, and the dial's turns in 73 minutes.
// Above those, any stamp may have the details of Stamp.Lasting and Stamp.Detailed.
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
	// An exact stamp has its bucket here. Any other has it where an exact one has its steps and turns.
	bucketAt = signAt + signBits + 1
	// StampBytes is enough for any stamp.
	StampBytes = 8

	// In a model of version 2, a stamp is the tick of a start, on a dial of 4.3 s.
	oldStamp    = Stamp(1 << (signAt + signBits))
	oldDialBits = 5
)

var colStamp = entropy.NewColumn("links/stamp", 2)
var colDetail = entropy.NewColumn("links/stamp", 3)

// AnchorStamp returns the stamp of a parent. Times are in Unix nanoseconds.
func AnchorStamp(kind span.Kind, end int64) Stamp {
	return stamp(end, kind == span.KindProducer || kind == span.KindClient)
}

// Lasting returns a stamp with its span's hist.Fine bucket.
func (s Stamp) Lasting(bucket uint16) Stamp {
	if s&message != 0 {
		return s | (Stamp(bucket)+1)<<bucketAt
	}
	return s | (Stamp(bucket)+1)<<(DialBits+1)
}

// Bucket returns what Lasting was given.
func (s Stamp) Bucket() (_ uint16, ok bool) {
	n := s.middle()
	if s&message != 0 {
		n = uint64(s >> bucketAt)
	}
	return uint16(n - 1), n != 0 && s&oldStamp == 0
}

// time returns a stamp without its bucket and its details.
func (s Stamp) time() Stamp {
	if s&message != 0 {
		return s % (1 << partAt)
	}
	return s % dial
}

// middle is the steps and turns of an exact stamp, or the bucket of another.
func (s Stamp) middle() uint64 { return uint64(s%(1<<partAt)) >> (DialBits + 1) }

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

// ShortSign returns a small number that Detailed takes for the same sign.
func ShortSign(sign uint64) uint16 {
	const signs = 1<<signBits - 1
	return uint16(sign%signs + signs*min(sign, 1))
}

// Plain returns a stamp without what Detailed added. If it has a bucket, it keeps only its tick too, so it fits in four bytes.
func (s Stamp) Plain() Stamp {
	if bucket, ok := s.Bucket(); ok {
		return (s % dial).Lasting(bucket)
	}
	return s.time()
}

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

// FragmentStamp returns the stamp of a fragment's top span.
func FragmentStamp(kind span.Kind, start, end int64) Stamp {
	if kind == span.KindConsumer {
		return stamp(start, true)
	}
	return stamp(end, kind == span.KindServer)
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

// Near returns the time of an exact stamp, in Unix nanoseconds, that is nearest to a guess.
func (s Stamp) Near(guess int64) int64 {
	at, _ := s.Since(message).Near(guess)
	return at
}

// inSteps returns the time of an exact stamp.
func (s Stamp) inSteps() int64 {
	above := int64(s.middle())
	return (above/steps*dial+int64(s%dial))*steps + above%steps
}

// decodeStamp reads one of a model before version 7. old is set for version 2.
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

// MarkOld says that the links are those of a model of version 2. The query indexes that were stored with one do not.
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
