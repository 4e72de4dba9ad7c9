package sums

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

var endsFormat = codec.Format{Name: "list of cut calls", Magic: "TFCE", Version: 4, Oldest: 1}

// An end is its key, the number of its side, its duration's bucket, since version 3 its group and its check, and since version 4 its stamp plus one.
const (
	oldEndBytes    = 8 + 4 + 2
	unstampedBytes = oldEndBytes + 8 + 4
	endBytes       = unstampedBytes + stitch.StampBytes
)

// endWriter makes a list of ends. Keyed ones must come in order.
type endWriter struct {
	numbers               map[side]uint32
	sides, claimed, keyed []byte
}

func (w *endWriter) number(s side) uint32 {
	n, ok := w.numbers[s]
	if !ok {
		if w.numbers == nil {
			w.numbers = map[side]uint32{}
		}
		n = uint32(len(w.numbers))
		w.numbers[s], w.sides = n, codec.AppendBytes(w.sides, s.append(nil))
	}
	return n
}

func (w *endWriter) add(c *model.Boundary, side uint32) {
	appendEnd := func(dst []byte) []byte {
		dst = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(c.Key.Append(dst), side), hist.Code(c.Bucket))
		dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(dst, c.Group), uint32(c.Check))
		return binary.LittleEndian.AppendUint64(dst, uint64(c.Stamp))[:len(dst)+stitch.StampBytes]
	}
	if c.Claim != nil {
		w.claimed = c.Claim.Append(appendEnd(w.claimed))
	} else {
		w.keyed = appendEnd(w.keyed)
	}
}

func (w *endWriter) finish() []byte {
	if len(w.numbers) == 0 {
		return nil
	}
	return endsFormat.Wrap(nil, slices.Concat(binary.AppendUvarint(nil, uint64(len(w.numbers))), w.sides, codec.AppendBytes(nil, w.claimed), w.keyed))
}

// encodeEnds returns a list of some cuts. Open calls are dealt their durations in the order in which they come.
func (g *graph) encodeEnds(cuts []model.Boundary, ds pools) []byte {
	type like struct {
		model.End
		model.Facts
		caller *span.Row
	}
	type kind struct {
		side uint32
		deck *pool
	}
	type entry struct {
		*model.Boundary
		side uint32
	}
	w, kinds, dealt, entries := new(endWriter), map[like]kind{}, map[[2]uint64]uint16{}, make([]entry, 0, len(cuts))
	for i := range cuts {
		c := &cuts[i]
		k, ok := kinds[like{c.End, c.Facts, c.Caller}]
		if !ok {
			s := g.sideOf(*c, ds)
			if s.Open {
				k.deck = ds[poolOf(c.End)]
			}
			k.side = w.number(s)
			kinds[like{c.End, c.Facts, c.Caller}] = k
		}
		if k.deck != nil {
			id := [2]uint64{c.Group, uint64(c.Place)}
			if _, ok = dealt[id]; !ok {
				dealt[id] = k.deck.assign(c)
			}
			c.Bucket = dealt[id]
		}
		entries = append(entries, entry{c, k.side})
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.Group, b.Group), cmp.Compare(a.side, b.side))
	})
	for _, e := range entries {
		w.add(e.Boundary, e.side)
	}
	return w.finish()
}

// Ends is the callers or the callees of one model's cut calls.
type Ends struct {
	Claims []stitch.Claim

	claimed packedEnds // one for each of Claims
	keyed   packedEnds // in order of key
	encoded [][]byte
	sides   []*side // decoded when they are first needed
	numbers []byte  // of a list of answers: for each of keyed, that of the answer which brought it
}

// packedEnds is ends as a list has them.
type packedEnds []byte

func (p packedEnds) len() int { return len(p) / endBytes }

func (p packedEnds) key(i int) stitch.Key {
	return stitch.Key(binary.LittleEndian.Uint64(p[i*endBytes:]))
}

func (p packedEnds) group(i int) uint64 {
	return binary.LittleEndian.Uint64(p[i*endBytes+oldEndBytes:])
}

func (p packedEnds) check(i int) stitch.Check {
	return stitch.Check(binary.LittleEndian.Uint32(p[i*endBytes+oldEndBytes+8:]))
}

func (p packedEnds) stamp(i int) stitch.Stamp {
	return stitch.Stamp(binary.LittleEndian.Uint64(p[(i+1)*endBytes-8:]) >> (64 - 8*stitch.StampBytes))
}

// with yields each end that has one of some keys, which are in order. Either list may be far the longer.
func (p packedEnds) with(keys []stitch.Key) iter.Seq[int] {
	const far = 64 // times as long
	return func(yield func(int) bool) {
		for i, j, n := 0, 0, p.len(); i < n && j < len(keys); {
			switch own, wanted := p.key(i), keys[j]; {
			case own == wanted:
				if !yield(i) {
					return
				}
				i++
			case n > far*len(keys) && own < wanted:
				i += sort.Search(n-i, func(step int) bool { return p.key(i+step) >= wanted })
			case len(keys) > far*n && own > wanted:
				step, _ := slices.BinarySearch(keys[j:], own)
				j += step
			default: // with no branch that the keys decide
				_, less := bits.Sub64(uint64(own), uint64(wanted), 0)
				i, j = i+int(less), j+1-int(less)
			}
		}
	}
}

// number returns that of the answer which brought a keyed end, or 0 if it came with its model.
func (l *Ends) number(i int) uint32 {
	if l.numbers == nil {
		return 0
	}
	return binary.LittleEndian.Uint32(l.numbers[4*i:])
}

// Keys returns the keys in order, each with the number of the answer that brought it.
func (l *Ends) Keys() iter.Seq2[stitch.Key, uint32] {
	return func(yield func(stitch.Key, uint32) bool) {
		for i := range l.keyed.len() {
			if !yield(l.keyed.key(i), l.number(i)) {
				return
			}
		}
	}
}

// Services returns those that have an end in a window.
func (l *Ends) Services(window time.Time) (map[string]bool, error) {
	services := map[string]bool{}
	for _, encoded := range l.encoded {
		in := codec.NewReader(encoded)
		s := readSide(in)
		if in.Err() != nil {
			return nil, in.Err()
		}
		if s.window == window.UnixMilli() {
			services[s.name] = true
		}
	}
	return services, nil
}

// side decodes that of one of keyed or claimed.
func (l *Ends) side(p packedEnds, i int) (*side, error) {
	n := int(binary.LittleEndian.Uint32(p[i*endBytes+8:]))
	if n >= len(l.sides) {
		return nil, codec.ErrCorrupt
	}
	if l.sides[n] == nil {
		in := codec.NewReader(l.encoded[n])
		if l.sides[n] = readSide(in); in.Err() != nil {
			return nil, in.Err()
		}
	}
	return l.sides[n], nil
}

// end decodes one of keyed or claimed.
func (l *Ends) end(p packedEnds, i int) (*end, error) {
	bucket := binary.LittleEndian.Uint16(p[i*endBytes+12:])
	if bucket >= hist.FineBuckets {
		return nil, codec.ErrCorrupt
	}
	s, err := l.side(p, i)
	return &end{side: s, key: p.key(i), check: p.check(i), stamp: p.stamp(i), group: p.group(i), bucket: hist.FromCode(bucket)}, err
}

// ReadEnds decodes the two lists that end the sums of the model of the window at start. The first has so many bytes.
func ReadEnds(b []byte, first int, start time.Time) (c Boundaries, err error) {
	first, c.Answers = min(first, len(b)), new(Ends)
	if c.Callees, err = readEnds(b[:first], true, start); err == nil {
		c.Callers, err = readEnds(b[first:], false, start)
	}
	return c, err
}

func readEnds(b []byte, callees bool, start time.Time) (*Ends, error) {
	if len(b) == 0 {
		return new(Ends), nil
	}
	body, err := endsFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	l := &Ends{encoded: make([][]byte, in.Count())}
	for i := range l.encoded {
		l.encoded[i] = in.Bytes()
	}
	if version := codec.VersionOf(b); version < 3 {
		t := &translator{in: in, sides: l.encoded, callees: callees}
		if version == 1 {
			t.version1(start)
		} else {
			t.version2()
		}
		if in.Err() != nil {
			return nil, in.Err()
		}
		return readEnds(t.finish(), callees, start)
	}
	size, widen := endBytes, func(ends []byte) []byte { return ends }
	if codec.VersionOf(b) == 3 {
		size, widen = unstampedBytes, withoutStamps
	}
	claimed := codec.NewReader(in.Bytes())
	for claimed.Len() > 0 && claimed.Err() == nil {
		l.claimed = append(l.claimed, widen(claimed.Take(size))...)
		l.Claims = append(l.Claims, stitch.ReadClaim(claimed))
	}
	l.keyed, l.sides = widen(in.Take(in.Len())), make([]*side, len(l.encoded))
	return l, cmp.Or(in.Err(), claimed.Err())
}
