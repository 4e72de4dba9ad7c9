package sums

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"sort"
	"time"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
)

var (
	poolsFormat   = codec.Format{Name: "list of open calls", Magic: "TFCD", Version: 3, Oldest: 1}
	answersFormat = codec.Format{Name: "list of answered calls", Magic: "TFCA", Version: 1}
)

// pool is the open calls of one row, status and window, as they were counted. Each that
// gets a key is dealt one of their durations, which is withdrawn if the call is joined.
type pool struct {
	target    node
	durations hist.Histogram
	assigned  uint64
	mixed     bool // its calls may go to several services, or its durations be those of others

	left hist.Histogram // those that have not been dealt
	ends []uint64       // the rank at which each bucket ends
	step uint64
}

// pools is a model's pools, by poolOf.
type pools map[uint64]*pool

func poolOf(e model.End) uint64 {
	return stitch.Mix(stitch.Mix(e.Row.Hash+uint64(e.Status)) + uint64(e.Window.UnixMilli()))
}

// assign returns a cut's duration: of those that are left, the nearest to its own, or else to the next card.
func (d *pool) assign(c *model.Boundary) uint16 {
	if d.left == nil {
		d.left = slices.Clone(d.durations)
		for n := range d.assigned { // to the model's own anchors, in a list from before version 3
			d.take(d.duration(n))
		}
	}
	if d.assigned++; c.Timed {
		return d.take(c.Bucket)
	}
	return d.take(d.duration(d.assigned - 1))
}

func (d *pool) take(wanted uint16) uint16 {
	if len(d.left) == 0 {
		return wanted
	}
	off := func(i int) float64 {
		return math.Abs(float64(hist.Value(d.left[i].Index)) - float64(hist.Value(wanted)))
	}
	at := sort.Search(len(d.left)-1, func(i int) bool { return d.left[i].Index >= wanted })
	if at > 0 && off(at-1) < off(at) {
		at--
	}
	index := d.left[at].Index
	if d.left[at].Count--; d.left[at].Count == 0 {
		d.left = slices.Delete(d.left, at, at+1)
	}
	return index
}

// duration returns the nth duration. Steps of about the golden ratio spread any number of them evenly, and come to each once.
func (d *pool) duration(n uint64) uint16 {
	if d.ends == nil {
		var count uint64
		for _, b := range d.durations {
			count += b.Count
			d.ends = append(d.ends, count)
		}
		d.step = uint64(float64(count) / math.Phi)
		for new(big.Int).GCD(nil, nil, new(big.Int).SetUint64(d.step), new(big.Int).SetUint64(count)).Uint64() > 1 {
			d.step++
		}
	}
	count := max(d.ends[len(d.ends)-1], 1)
	rank := (count/2 + n*d.step) % count
	return d.durations[sort.Search(len(d.ends)-1, func(i int) bool { return d.ends[i] > rank })].Index
}

func (ds pools) encode() []byte {
	if len(ds) == 0 {
		return nil
	}
	var b []byte
	for id, d := range ds {
		b = d.durations.Append(d.target.append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, id), d.assigned)))
		if b = append(b, flagsOf(d.mixed)); d.assigned > 0 {
			b = without(slices.Clone(d.durations), d.left).Append(b)
		}
	}
	return poolsFormat.Wrap(nil, compressor.EncodeAll(b, nil))
}

func readPools(b []byte) (pools, error) {
	ds := pools{}
	if len(b) == 0 {
		return ds, nil
	}
	wrapped := b
	b, err := poolsFormat.Unwrap(b)
	if err == nil {
		b, err = decompressor.DecodeAll(b, nil)
	}
	in := codec.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		id := in.Uint64()
		d := &pool{assigned: in.Uvarint(), target: readNode(in), durations: hist.Read(in, nil)}
		if d.mixed = codec.VersionOf(wrapped) > 1 && in.Byte() != 0; len(d.durations) > 0 {
			ds[id] = d
		}
		if codec.VersionOf(wrapped) > 2 && d.assigned > 0 {
			d.left = without(slices.Clone(d.durations), hist.Read(in, nil))
		}
	}
	return ds, cmp.Or(err, in.Err())
}

// EncodeAnswers returns the list of all callers that have come out of a model's reserve, given the model's
// File.Decks and the number of the answer that brought each key. Those of earlier answers keep their durations.
func EncodeAnswers(callers []model.Boundary, encodedDecks []byte, numbers map[stitch.Key]uint32) ([]byte, error) {
	ds, err := readPools(encodedDecks)
	if err != nil {
		return nil, err
	}
	if len(ds) > 0 && codec.VersionOf(encodedDecks) == 1 { // its sums have no model.Below by which to withdraw these
		for i := range callers {
			if c := &callers[i]; c.OpenBelow > 0 {
				c.Open, c.Place = true, c.OpenBelow-1
			}
		}
	}
	slices.SortStableFunc(callers, func(a, b model.Boundary) int {
		return cmp.Or(cmp.Compare(numbers[a.Key], numbers[b.Key]), cmp.Compare(a.Key, b.Key))
	})
	list := new(graph).encodeEnds(callers, ds)
	l, err := readEnds(list, false, time.Time{})
	if err != nil {
		return nil, err
	}
	b := binary.AppendUvarint(nil, uint64(l.keyed.len()))
	for key := range l.Keys() {
		b = binary.LittleEndian.AppendUint32(b, numbers[key])
	}
	return answersFormat.Wrap(nil, append(b, list...)), nil
}

// ReadAnswers decodes what EncodeAnswers wrote, or nothing.
func ReadAnswers(b []byte) (*Ends, error) {
	if len(b) == 0 {
		return new(Ends), nil
	}
	body, err := answersFormat.Unwrap(b)
	if err != nil {
		return nil, err
	}
	in := codec.NewReader(body)
	numbers := in.Take(4 * in.Count())
	l, err := readEnds(in.Take(in.Len()), false, time.Time{})
	if err == nil && l.keyed.len() != len(numbers)/4 {
		err = codec.ErrCorrupt
	}
	if err != nil {
		return nil, err
	}
	l.numbers = numbers
	return l, nil
}

// UpTo returns a list of answers as it was after the answer with some number.
func (l *Ends) UpTo(last uint32) *Ends {
	then := &Ends{encoded: l.encoded, sides: l.sides}
	for i := range l.keyed.len() {
		if l.number(i) <= last {
			then.keyed, then.numbers = append(then.keyed, l.keyed[i*endBytes:][:endBytes]...), append(then.numbers, l.numbers[4*i:][:4]...)
		}
	}
	return then
}
