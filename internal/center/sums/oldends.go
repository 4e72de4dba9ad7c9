package sums

import (
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

// Releases up to 732badbd stored a list as one checked blob, with the ends one after another. It is written anew in memory when it is read.

var oldAnswersFormat = codec.Format{Name: "list of answered calls", Magic: "TFCA", Version: 1}

// readOldAnswers reads a list after the number of the answer that brought each of its ends.
func readOldAnswers(b []byte) (*Ends, error) {
	body, err := oldAnswersFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	numbers := in.Take(4 * in.Count())
	if in.Len() == 0 {
		return new(Ends), in.Err()
	}
	return readOldEnds(in.Take(in.Len()), false, time.Time{}, numbers)
}

func readOldEnds(b []byte, callees bool, start time.Time, numbers []byte) (*Ends, error) {
	body, err := endsFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	t := &translator{in: in, sides: make([][]byte, in.Count()), callees: callees, numbers: codec.NewReader(numbers)}
	for i := range t.sides {
		t.sides[i] = in.Bytes()
	}
	if version := codec.VersionOf(b); version == 1 {
		t.version1(start)
	} else {
		t.version2(version > 2)
	}
	if in.Err() != nil {
		return nil, in.Err()
	}
	b = t.list.finish()
	return openList(int64(len(b)), inMemory(b))
}

// translator writes an old list anew. Before version 3, that does not say what kind of span an end is. So any callee
// answers its caller and is never nested, which is how the builds that wrote it went on to join it.
type translator struct {
	list        listWriter
	in, numbers *codec.Reader
	sides       [][]byte
	callees     bool
	count       uint64
}

func (t *translator) side(s side) uint32 {
	if t.callees {
		s.Role, s.Span.Target = model.Top, call.Request
	} else if s.Open || s.Failed {
		s.Span.Kind = span.KindClient
	}
	return t.list.side(&s)
}

// put gives an end a piece of its own, whose number no model has.
func (t *translator) put(c model.Boundary, side uint32) {
	if t.count++; t.callees {
		c.Group = 1<<63 | t.count<<32
	} else {
		c.Group = 3<<62 | stitch.Mix(uint64(c.Key))
	}
	t.list.add(entry{key: c.Key, group: c.Group, side: side, number: t.numbers.Uint32(), bucket: c.Bucket}, c.Claim)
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

// version2 also reads version 3, whose sides are whole, and whose ends have their groups and checks.
func (t *translator) version2(whole bool) {
	places, sampledAs := make([]uint32, len(t.sides)), make([]uint64, len(t.sides))
	for i, b := range t.sides {
		if whole {
			s := readSide(codec.NewReader(b))
			places[i], sampledAs[i] = t.list.side(s), s.sampledAs
		} else {
			places[i] = t.side(*readOldSide(codec.NewReader(b)))
		}
	}
	claimed := codec.NewReader(t.in.Bytes())
	for _, in := range []*codec.Reader{claimed, t.in} {
		for in.Len() > 0 && t.in.Err() == nil {
			c, n, code := model.Boundary{Key: stitch.ReadKey(in)}, int(in.Uint32()), uint16(in.Byte())|uint16(in.Byte())<<8
			if whole {
				c.Group, c.Check = in.Uint64(), stitch.Check(in.Uint32())
			}
			if in == claimed {
				c.Claim = new(stitch.ReadClaim(in))
			}
			if n >= len(places) || code >= hist.FineBuckets || in.Err() != nil {
				t.in.Fail("a bad end")
				break
			}
			if c.Bucket = hist.FromCode(code); !whole {
				t.put(c, places[n])
				continue
			}
			e := entry{key: c.Key, check: c.Check, group: c.Group, side: places[n], number: t.numbers.Uint32(), bucket: c.Bucket}
			if t.list.add(e, c.Claim); sampledAs[n] != 0 && c.Claim == nil {
				t.list.sample(sampledAs[n], e.number, e.key.Prefix())
			}
		}
	}
}
