package stitch

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
	"tracefold/internal/model/entropy"
	"tracefold/internal/span"
)

// Check is a second hash of the ids that a Key stands for. Ends are found by their keys, and joined if their checks agree.
// Its low byte is the same in all of a trace. It is 0 in a model before version 4.
//
// In 12 full regions, 5 million ends of fragments a minute each meet 3.7 billion anchors. With the keys'
// 60 bits and these 24, one is joined to a stranger about every 2,000 years.
type Check uint32

// CheckBits is the length of a Check.
const CheckBits = 24

// Doubted is set, in a model of version 4, in the Check of a fragment whose shard may have lost or forgotten its parent.
const Doubted Check = 1 << CheckBits

// Fallbacks is the same bit in the Check of an anchor whose key is a Key.Fallback.
const Fallbacks = Doubted

// Names reports whether an anchor is known to have the key of its own span.
func (e End) Names() bool { return e.Check != 0 && e.Check&Fallbacks == 0 }

// Trace is the two hashes of a trace's id: one for keys, and one for checks.
type Trace struct {
	Hash, second uint64
	Low          uint64 // the id's low half, which Zipkin's tracers give to the trace's root
}

// TraceOf returns the hashes of an id.
func TraceOf(id span.TraceID) Trace {
	return Trace{xxh3.Hash(id[:]), xxh3.HashSeed(id[:], 1), binary.BigEndian.Uint64(id[8:])}
}

// Check returns that of the trace's span with an id.
func (t Trace) Check(id uint64) Check {
	return max(Check(Mix(id+t.second)>>48), 1)<<8 | Check(uint8(t.second))
}

// Agrees reports whether two ends with one key and these checks mean the same span.
func (c Check) Agrees(other Check) bool { return c|Doubted == other|Doubted || c == 0 || other == 0 }

// checked is the bit of a stored key which says that a Check follows.
const checked = 1 << 63

// AppendWith appends the key and its check for ReadKeyWith.
func (k Key) AppendWith(dst []byte, c Check) []byte {
	if c == 0 {
		return k.Append(dst)
	}
	return binary.LittleEndian.AppendUint32((k | checked).Append(dst), uint32(c))
}

// ReadKeyWith reads what AppendWith or Append wrote.
func ReadKeyWith(r *codec.Reader) (k Key, c Check) {
	if k = Key(r.Uint64()); k >= checked {
		c = Check(r.Uint32())
	}
	return k % (2 * Spare), c
}

var colCheck = entropy.NewColumn("links/check", 2)

// writeChecks writes those of the ends, which are in order of key.
func (l *Links) writeChecks(w *entropy.Writer) {
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		var last Check
		for _, e := range ends {
			if w.Bool(colCheck.In(1), e.Check == last); e.Check != last {
				w.Bits(colCheck, uint64(e.Check), CheckBits+1)
			}
			last = e.Check
		}
	}
}

// readChecks reads those of the ends of a model of version 4, which are in order of key.
func (l *Links) readChecks(r *entropy.Reader) {
	for _, ends := range [][]End{l.Fragments, l.Anchors} {
		var last Check
		for i := range ends {
			if !r.Bool(colCheck.In(1)) {
				last = Check(r.Bits(colCheck, CheckBits+1))
			}
			ends[i].Check = last
		}
	}
}
