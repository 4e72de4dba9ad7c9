package sums

import (
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/call"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// Releases up to 1672ed94 stored a list as one checked blob, with the ends one after another. Such a list is converted in memory when it is read.

var oldAnswersFormat = codec.Format{Name: "list of answered calls", Magic: "TFCA", Version: 1}

// openConverted opens an old list, given what turns its bytes into those of a new one.
func openConverted(size int64, read ReadFunc, convert func(old []byte) ([]byte, error)) (*Ends, error) {
	whole := func() ([]byte, error) {
		old, err := read(0, size)
		if err != nil {
			return nil, err
		}
		return convert(old)
	}
	b, err := whole()
	if err != nil {
		return nil, err
	}
	l, err := openList(int64(len(b)), InMemory(b))
	if err != nil {
		return nil, err
	}
	l.read, l.convert = nil, whole
	l.load(b)
	return l, nil
}

func (l *Ends) loadConverted() error {
	b, err := l.convert()
	if err == nil {
		l.load(b)
	}
	return err
}

// load takes all sections from a whole list.
func (l *Ends) load(list []byte) {
	for s := range sections {
		l.loaded[s] = list[l.starts[s]:l.starts[s+1]]
	}
}

// shrink frees all of a converted list but its keys. Just after an upgrade, a step has hundreds of such lists open, and finds its keys in few.
func (l *Ends) shrink() {
	if l.convert != nil && l.loaded[restSection] != nil {
		l.loaded = [sections][]byte{prefixSection: slices.Clone(l.loaded[prefixSection])}
	}
}

// convertAnswers converts a list that follows the number of the answer that brought each of its ends.
func convertAnswers(old []byte) ([]byte, error) {
	body, err := oldAnswersFormat.Unwrap(old)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	numbers := in.Take(4 * in.Count())
	if in.Len() == 0 {
		return nil, in.Err()
	}
	return convertEnds(in.Take(in.Len()), false, time.Time{}, numbers)
}

func convertEnds(old []byte, callees bool, start time.Time, numbers []byte) ([]byte, error) {
	body, err := endsFormat.Unwrap(old)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	t := &translator{in: in, sides: make([][]byte, in.Count()), callees: callees, numbers: codec.NewReader(numbers)}
	for i := range t.sides {
		t.sides[i] = in.Bytes()
	}
	if version := codec.VersionOf(old); version == 1 {
		t.version1(start)
	} else {
		t.version2(version > 2, version > 3)
	}
	return t.list.finish(), in.Err()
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

// version2 also reads later ones. From version 3 the sides are whole, and the ends have their groups and checks. In version 4 they are stamped.
func (t *translator) version2(whole, stamped bool) {
	places, sampledAs := make([]uint32, len(t.sides)), make([]uint64, len(t.sides))
	for i, b := range t.sides {
		if whole {
			in := codec.NewReader(b)
			s := readSide(in)
			if places[i], sampledAs[i] = t.list.side(s), s.sampledAs; in.Err() != nil {
				t.in.Fail("a bad side")
			}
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
			if stamped {
				c.Stamp = stitch.Stamp(in.Uint32()) | stitch.Stamp(in.Byte())<<32 | stitch.Stamp(in.Byte())<<40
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
			e := entry{key: c.Key, check: c.Check, stamp: c.Stamp, group: c.Group, side: places[n], number: t.numbers.Uint32(), bucket: c.Bucket}
			if t.list.add(e, c.Claim); sampledAs[n] != 0 && c.Claim == nil {
				t.list.sample(sampledAs[n], e.number, e.key.Prefix())
			}
		}
	}
}
