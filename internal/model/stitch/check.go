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
type Check uint64

// CheckBits is the length of a Check.
const CheckBits = 24

// askingAt is where the Check of an end that the center asks with has 16 more bits of its trace's hash, which are never 0.
const askingAt = 32

func (c Check) asks() bool { return c>>askingAt != 0 }

// Doubted is set, in a model of versions 4 to 6, in the Check of a fragment whose shard may have lost or forgotten its parent.
const Doubted Check = 1 << CheckBits

// Fallbacks is the same bit in the Check of an anchor whose key is a Key.Fallback.
const Fallbacks = Doubted

// Names reports whether an anchor is known to have the key of its own span.
func (e End) Names() bool { return e.Check != 0 && e.Check&Fallbacks == 0 }

// Seeks reports whether an anchor in a model is the top of its piece, and wants any span that shares its id.
func (e End) Seeks() bool { return e.Node == 0 && e.Piece != Flat && e.Names() }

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
func (t Trace) Check(id uint64) Check { return t.AskingCheck(id) % (1 << CheckBits) }

// AskingCheck is Check for an end that the center asks with. With its key, it gives the trace's Prefix.
func (t Trace) AskingCheck(id uint64) Check { return t.sharedCheck() | Check(t.ownCheck(id))<<8 }

func (t Trace) ownCheck(id uint64) uint16 { return max(uint16(Mix(id+t.second)>>48), 1) }

func (t Trace) sharedCheck() Check {
	return Check(max(uint16(t.second>>8), 1))<<askingAt | Check(uint8(t.second))
}

// Agrees reports whether two ends with one key and these checks mean the same span.
func (c Check) Agrees(other Check) bool { return (c^other)%(1<<CheckBits) == 0 || c == 0 || other == 0 }

// These bits of a stored key say that a Check follows, and that it is an AskingCheck.
const (
	checked = 1 << 63
	asking  = 1 << 62
)

// AppendWith appends the key and its check for ReadKeyWith.
func (k Key) AppendWith(dst []byte, c Check) []byte {
	if c == 0 {
		return k.Append(dst)
	}
	dst = binary.LittleEndian.AppendUint32((k | checked | asking*Key(bit(c.asks()))).Append(dst), uint32(c))
	if c.asks() {
		dst = binary.LittleEndian.AppendUint16(dst, uint16(c>>askingAt))
	}
	return dst
}

// ReadKeyWith reads what AppendWith or Append wrote.
func ReadKeyWith(r *codec.Reader) (Key, Check) {
	k, c := readFlaggedKey(r)
	return k % (1 << KeyBits), c
}

func readFlaggedKey(r *codec.Reader) (k Key, c Check) {
	if k = Key(r.Uint64()); k >= checked {
		c = Check(r.Uint32())
	}
	if k&asking != 0 {
		c |= (Check(r.Byte()) | Check(r.Byte())<<8) << askingAt
	}
	return k, c
}

var colCheck = entropy.NewColumn("links/check", 2)

// readChecks reads those of the ends of a model of versions 4 to 6, which are in order of key.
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
