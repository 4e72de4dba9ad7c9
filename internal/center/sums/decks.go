package sums

import (
	"cmp"
	"encoding/binary"
	"maps"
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
	decksFormat   = codec.Format{Name: "list of open calls", Magic: "TFCD", Version: 1}
	answersFormat = codec.Format{Name: "list of answered calls", Magic: "TFCA", Version: 1}
)

// deck is the open calls of one row, status and window, as they were counted. Each that
// gets a key is dealt one of their durations, which is withdrawn if the call is joined.
type deck struct {
	target    node
	durations hist.Histogram
	dealt     uint64

	ends []uint64 // the rank at which each bucket ends
	step uint64
}

// decks is a model's decks, by deckOf.
type decks map[uint64]*deck

func deckOf(e model.End) uint64 {
	return stitch.Mix(stitch.Mix(e.Row.Hash+uint64(e.Status)) + uint64(e.Window.UnixMilli()))
}

// deal returns the next duration. Steps of about the golden ratio spread any number of them evenly, and come to each once.
func (d *deck) deal() uint16 {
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
	rank := (count/2 + d.dealt*d.step) % count
	d.dealt++
	return d.durations[sort.Search(len(d.ends)-1, func(i int) bool { return d.ends[i] > rank })].Index
}

func (ds decks) encode() []byte {
	if len(ds) == 0 {
		return nil
	}
	var b []byte
	for id, d := range ds {
		b = d.durations.Append(d.target.append(binary.AppendUvarint(binary.LittleEndian.AppendUint64(b, id), d.dealt)))
	}
	return decksFormat.Wrap(nil, compressor.EncodeAll(b, nil))
}

func readDecks(b []byte) (decks, error) {
	ds := decks{}
	if len(b) == 0 {
		return ds, nil
	}
	b, err := decksFormat.Unwrap(b)
	if err == nil {
		b, err = decompressor.DecodeAll(b, nil)
	}
	in := codec.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		id := in.Uint64()
		if d := (&deck{dealt: in.Uvarint(), target: readNode(in), durations: hist.Read(in, nil)}); len(d.durations) > 0 {
			ds[id] = d
		}
	}
	return ds, cmp.Or(err, in.Err())
}

// encodeCallers returns a list of callers. Open calls are dealt their durations in the order in which they come.
func (g *graph) encodeCallers(callers []model.Caller, ds decks) []byte {
	type dealt struct {
		key    stitch.Key
		side   uint32
		bucket uint16
	}
	type like struct {
		model.End
		open bool
	}
	type kind struct {
		side uint32
		deck *deck
	}
	w, kinds, ends := new(endWriter), map[like]kind{}, make([]dealt, len(callers))
	for i, c := range callers {
		k, ok := kinds[like{c.End, c.Open}]
		if !ok {
			s := g.sideOf(c.End, callFailed(c.End))
			if c.Coarsened {
				s.flags |= sideCoarsened
			}
			if d := ds[deckOf(c.End)]; c.Open && d != nil {
				s.flags, s.target, k.deck = s.flags|sideOpen, d.target, d
			}
			k.side = w.number(s)
			kinds[like{c.End, c.Open}] = k
		}
		if ends[i] = (dealt{key: c.Key, side: k.side}); k.deck != nil {
			ends[i].bucket = k.deck.deal()
		}
	}
	slices.SortFunc(ends, func(a, b dealt) int { return cmp.Compare(a.key, b.key) })
	for _, e := range ends {
		w.add(e.key, nil, e.side, e.bucket)
	}
	return w.finish()
}

// EncodeAnswers returns the list of all callers that have come out of a model's reserve, given the model's
// File.Decks and the number of the answer that brought each key. Those of earlier answers keep their durations.
func EncodeAnswers(callers []model.Caller, encodedDecks []byte, numbers map[stitch.Key]uint32) ([]byte, error) {
	ds, err := readDecks(encodedDecks)
	if err != nil {
		return nil, err
	}
	slices.SortFunc(callers, func(a, b model.Caller) int { return cmp.Compare(a.Key, b.Key) })
	b, byNumber := binary.AppendUvarint(nil, uint64(len(callers))), map[uint32][]model.Caller{}
	for _, c := range callers {
		n := numbers[c.Key]
		b, byNumber[n] = binary.LittleEndian.AppendUint32(b, n), append(byNumber[n], c)
	}
	callers = callers[:0]
	for _, n := range slices.Sorted(maps.Keys(byNumber)) {
		callers = append(callers, byNumber[n]...)
	}
	return answersFormat.Wrap(nil, append(b, new(graph).encodeCallers(callers, ds)...)), nil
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
	if err == nil && len(l.keyed)/endBytes != len(numbers)/4 {
		err = codec.ErrCorrupt
	}
	if err != nil {
		return nil, err
	}
	l.numbers = numbers
	return l, nil
}
