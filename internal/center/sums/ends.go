package sums

import (
	"cmp"
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span"
)

var endsFormat = codec.Format{Name: "list of cut calls", Magic: "TFCE", Version: 2, Oldest: 1}

// side is what many ends of cut calls have in common.
type side struct {
	node
	window   int64 // in Unix milliseconds
	sampling Dimensions
	flags    byte
	error    uint64 // the bound on percentiles, in errorUnit
	target   node   // for which an open call is counted, if any
}

const (
	sideFailed = 1 << iota
	sideCoarsened
	sideOpen
)

func (g *graph) sideOf(e model.End, failed bool) side {
	v := g.flag(new(Value), e.Row)
	s := side{node: nodeOf(e.Row), window: e.Window.UnixMilli(), sampling: dimensionsOf(e.Row, span.DimSampling), error: uint64(math.Round(v.Error * errorUnit))}
	if failed {
		s.flags |= sideFailed
	}
	if v.Coarsened {
		s.flags |= sideCoarsened
	}
	return s
}

// value returns one span of a side.
func (s *side) value(bucket uint16) Value {
	return Value{
		Count: 1, Errors: uint64(s.flags & sideFailed), Durations: hist.Histogram{{Index: bucket, Count: 1}},
		Error: float64(s.error) / errorUnit, Coarsened: s.flags&sideCoarsened != 0, Sampled: s.sampling.Weight() > 1,
	}
}

func (n node) append(dst []byte) []byte {
	return append(codec.AppendBytes(codec.AppendBytes(dst, n.name), string(n.where)), byte(n.kind), byte(n.unknown))
}

func readNode(in *codec.Reader) node {
	return node{name: string(in.Bytes()), where: Dimensions(in.Bytes()), kind: span.Kind(in.Byte()), unknown: Marks(in.Byte()) & Unknown}
}

func (s *side) append(dst []byte) []byte {
	dst = codec.AppendBytes(binary.AppendVarint(s.node.append(dst), s.window), string(s.sampling))
	return s.target.append(binary.AppendUvarint(append(dst, s.flags), s.error))
}

func readSide(in *codec.Reader) *side {
	return &side{readNode(in), in.Varint(), Dimensions(in.Bytes()), in.Byte(), in.Uvarint(), readNode(in)}
}

// endBytes is an end's key, the number of its side, and its duration's bucket.
const endBytes = 8 + 4 + 2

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

func (w *endWriter) add(key stitch.Key, claim *stitch.Claim, side uint32, bucket uint16) {
	appendEnd := func(dst []byte) []byte {
		return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(key.Append(dst), side), hist.Code(bucket))
	}
	if claim != nil {
		w.claimed = claim.Append(appendEnd(w.claimed))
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

func (g *graph) encodeCallees(callees []model.Callee) []byte {
	slices.SortFunc(callees, func(a, b model.Callee) int { return cmp.Compare(a.Key, b.Key) })
	w, numbers := new(endWriter), map[model.End]uint32{}
	for _, c := range callees {
		n, ok := numbers[c.End]
		if !ok {
			n = w.number(g.sideOf(c.End, c.Status == span.StatusError))
			numbers[c.End] = n
		}
		w.add(c.Key, c.Claim, n, c.Bucket)
	}
	return w.finish()
}

// Ends is the callers or the callees of one model's cut calls.
type Ends struct {
	Claims []stitch.Claim

	claimed []byte // an end for each of Claims
	keyed   []byte // in order of key
	encoded [][]byte
	sides   []*side // decoded when they are first needed
	joined  []bool  // for each of keyed
	numbers []byte  // of a list of answers: for each of keyed, that of the answer which brought it
}

// number returns that of the answer which brought a keyed end, or 0 if it came with its model.
func (l *Ends) number(i int) int64 {
	if l.numbers == nil {
		return 0
	}
	return int64(binary.LittleEndian.Uint32(l.numbers[4*i:]))
}

func (l *Ends) key(i int) uint64 { return binary.LittleEndian.Uint64(l.keyed[i*endBytes:]) }

// Keys returns the keys in order, each with the number of the answer that brought it.
func (l *Ends) Keys() iter.Seq2[stitch.Key, uint32] {
	return func(yield func(stitch.Key, uint32) bool) {
		for i := range len(l.keyed) / endBytes {
			if !yield(stitch.Key(l.key(i)), uint32(l.number(i))) {
				return
			}
		}
	}
}

// ReadEnds decodes the two lists that end the sums of the model of the window at start. The first has so many bytes.
func ReadEnds(b []byte, first int, start time.Time) (callees, callers *Ends, err error) {
	first = min(first, len(b))
	if callees, err = readEnds(b[:first], true, start); err == nil {
		callers, err = readEnds(b[first:], false, start)
	}
	return callees, callers, err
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
	if codec.VersionOf(b) == 1 {
		return readOldEnds(in, l.encoded, callees, start)
	}
	claimed := codec.NewReader(in.Bytes())
	for claimed.Len() > 0 && claimed.Err() == nil {
		l.claimed = append(l.claimed, claimed.Take(endBytes)...)
		l.Claims = append(l.Claims, stitch.ReadClaim(claimed))
	}
	l.keyed, l.sides = in.Take(in.Len()), make([]*side, len(l.encoded))
	return l, cmp.Or(in.Err(), claimed.Err())
}

// readOldEnds translates a list of version 1, whose sides are only the names of services.
func readOldEnds(in *codec.Reader, names [][]byte, callees bool, start time.Time) (*Ends, error) {
	const failed, claims, flagBits = 1, 2, 2
	w := new(endWriter)
	for in.Len() > 0 && in.Err() == nil {
		key, service, s := stitch.ReadKey(in), int(in.Uint32()), side{node: node{unknown: Unknown}}
		var flags uint64
		var claim *stitch.Claim
		if callees {
			flags, s.window = in.Uvarint(), start.UnixMilli()+in.Varint()
			s.flags = byte(flags&failed) * sideFailed
		}
		if flags&claims != 0 {
			claim = new(stitch.ReadClaim(in))
		}
		if service >= len(names) {
			in.Fail("an unknown service")
			break
		}
		s.name = string(names[service])
		w.add(key, claim, w.number(s), hist.FromCode(uint16(flags>>flagBits%hist.FineBuckets)))
	}
	if in.Err() != nil {
		return nil, in.Err()
	}
	return readEnds(w.finish(), callees, start)
}

// end decodes the end that b starts with.
func (l *Ends) end(b []byte) (*side, uint16, error) {
	n, bucket := int(binary.LittleEndian.Uint32(b[8:])), binary.LittleEndian.Uint16(b[12:])
	if n >= len(l.sides) || bucket >= hist.FineBuckets {
		return nil, 0, codec.ErrCorrupt
	}
	if l.sides[n] == nil {
		in := codec.NewReader(l.encoded[n])
		if l.sides[n] = readSide(in); in.Err() != nil {
			return nil, 0, in.Err()
		}
	}
	return l.sides[n], hist.FromCode(bucket), nil
}

// shared returns each of l's keyed ends that it has not joined before, and the first in other with its key.
func (l *Ends) shared(other *Ends) iter.Seq2[int, int] {
	if l.joined == nil {
		l.joined = make([]bool, len(l.keyed)/endBytes)
	}
	return func(yield func(int, int) bool) {
		for i, j, n := 0, 0, len(other.keyed)/endBytes; i < len(l.joined) && j < n; {
			switch key, theirs := l.key(i), other.key(j); {
			case theirs < key:
				j++
				continue
			case theirs == key && !l.joined[i] && !yield(i, j):
				return
			}
			i++
		}
	}
}

// Meets reports whether other has the key of an end that came before the answer with the number first.
func (l *Ends) Meets(other *Ends, first int64) bool {
	for i := range l.shared(other) {
		if l.number(i) < first {
			return true
		}
	}
	return false
}

// Skip takes all such ends for joined.
func (l *Ends) Skip(other *Ends, first int64) {
	for i := range l.shared(other) {
		l.joined[i] = l.number(i) < first
	}
}

// match joins the shared ends, and calls fn with each pair.
// It leaves out the pairs that were all there before the answer with the number first.
func (l *Ends) match(other *Ends, first int64, fn func(own, theirs *side, bucket uint16)) error {
	for i, j := range l.shared(other) {
		if max(l.number(i), other.number(j)) < first {
			continue
		}
		a, bucket, err := l.end(l.keyed[i*endBytes:])
		b, _, otherErr := other.end(other.keyed[j*endBytes:])
		if err != nil || otherErr != nil {
			return cmp.Or(err, otherErr)
		}
		l.joined[i] = true
		fn(a, b, bucket)
	}
	return nil
}
