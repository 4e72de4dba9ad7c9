package sums

import (
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// withoutStamps returns the ends of a list of version 3 as those that have no stamp.
func withoutStamps(old []byte) []byte {
	ends := make([]byte, 0, len(old)/unstampedBytes*endBytes)
	for e := range slices.Chunk(old, unstampedBytes) {
		ends = append(append(ends, e...), make([]byte, endBytes-unstampedBytes)...)
	}
	return ends
}

// translator writes an old list anew. That does not say what kind of span an end is. So any callee
// answers its caller and is never nested, which is how the builds that wrote it went on to join it.
type translator struct {
	endWriter
	in      *codec.Reader
	sides   [][]byte
	callees bool
	count   uint64
}

func (t *translator) side(s side) uint32 {
	if t.callees {
		s.Role, s.Span.Target = model.Top, call.Request
	} else if s.Open || s.Failed {
		s.Span.Kind = span.KindClient
	}
	return t.number(s)
}

// put gives an end a piece of its own, whose number no model has.
func (t *translator) put(c model.Boundary, side uint32) {
	if t.count++; t.callees {
		c.Group = 1<<63 | t.count<<32
	} else {
		c.Group = 3<<62 | stitch.Mix(uint64(c.Key))
	}
	t.add(&c, side)
}

// version1 has only the names of services for sides.
func (t *translator) version1(start time.Time) {
	const failed, claims, flagBits = 1, 2, 2
	for in := t.in; in.Len() > 0 && in.Err() == nil; {
		c, service, s := model.Boundary{Key: stitch.ReadKey(in)}, int(in.Uint32()), side{node: node{unknown: Unknown}}
		var flags uint64
		if t.callees {
			flags, s.window = in.Uvarint(), start.UnixMilli()+in.Varint()
		}
		if flags&claims != 0 {
			c.Claim = new(stitch.ReadClaim(in))
		}
		if service >= len(t.sides) {
			in.Fail("an unknown service")
			break
		}
		s.name, s.Failed, c.Bucket = string(t.sides[service]), flags&failed != 0, hist.FromCode(uint16(flags>>flagBits%hist.FineBuckets))
		t.put(c, t.side(s))
	}
}

func (t *translator) version2() {
	numbers := make([]uint32, len(t.sides))
	for i, b := range t.sides {
		numbers[i] = t.side(*readOldSide(codec.NewReader(b)))
	}
	claimed := codec.NewReader(t.in.Bytes())
	for _, in := range []*codec.Reader{claimed, t.in} {
		for in.Len() > 0 && t.in.Err() == nil {
			c, n, code := model.Boundary{Key: stitch.ReadKey(in)}, int(in.Uint32()), uint16(in.Byte())|uint16(in.Byte())<<8
			if in == claimed {
				c.Claim = new(stitch.ReadClaim(in))
			}
			if n >= len(numbers) || code >= hist.FineBuckets || in.Err() != nil {
				t.in.Fail("a bad end")
				break
			}
			c.Bucket = hist.FromCode(code)
			t.put(c, numbers[n])
		}
	}
}
