package sums

import (
	"bytes"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/reuse"
	"tracefold/internal/span"
	"tracefold/internal/span/hist"
)

// tally adds up the rows of one section by key and step. A block has tens of thousands of sections, which all use its memory.
type tally struct {
	keys    []tallied
	numbers reuse.Numbers // in keys, plus one, by a hash of the id
	adder   Adder
	waiting int // bytes of the rows that adder keeps

	// Scratch space.
	scratch Scratch
	id      []byte
	order   []*tallied
	series  []stepValue
	buckets reuse.Slab[hist.Bucket]
}

// tallied is the sums of one key.
type tallied struct {
	Key
	id    string    // see Row.ID. Key's strings are parts of it
	steps []stepSum // in order
}

type stepSum struct {
	step int64 // its start, in milliseconds from that of the block
	Sum
}

// stepValue is a key's sum in one step, with the key of its series.
type stepValue struct {
	key  []byte
	step int64
	Value
}

func (t *tally) reset() {
	t.numbers.Reset(len(t.keys)) // the next section is mostly like the last
	t.keys, t.waiting = t.keys[:0], 0
	t.adder.waiting, t.adder.copies = t.adder.waiting[:0], t.adder.copies[:0]
}

// of returns the sums of a key, which are valid until another key is added.
func (t *tally) of(k Key) *tallied {
	t.id = appendID(t.id[:0], k)
	return t.withID(t.id)
}

// withID is of for the ID of a row in a file of the present version.
func (t *tally) withID(id []byte) *tallied {
	next := uint32(len(t.keys) + 1)
	for hash := xxh3.Hash(id); ; hash++ {
		if n := t.numbers.Add(hash, next); n == next {
			break
		} else if t.keys[n-1].id == string(id) {
			return &t.keys[n-1]
		}
	}
	t.keys = slices.Grow(t.keys, 1)[:next]
	k := &t.keys[next-1]
	name, kind := bytesAt(id, 0)
	dimensions, _ := bytesAt(id, kind+3)
	k.id, k.steps = string(id), k.steps[:0]
	k.Key = Key{k.id[name:kind], Dimensions(k.id[dimensions:]), span.Kind(id[kind]), span.Status(id[kind+1]), Marks(id[kind+2])}
	return k
}

// at returns the sum of a step, which is valid until another step is added.
func (k *tallied) at(step int64) *Sum {
	i := len(k.steps) // rows mostly come in order of time
	if i > 0 && k.steps[i-1].step >= step {
		i = sort.Search(i, func(i int) bool { return k.steps[i].step >= step })
	}
	if i == len(k.steps) || k.steps[i].step != step {
		k.steps = slices.Insert(k.steps, i, stepSum{step: step})
	}
	return &k.steps[i].Sum
}

// added notes that so many bytes of rows have gone to the adder. Once it keeps many, it lets go of them.
func (t *tally) added(rowBytes int) error {
	if t.waiting += rowBytes; t.waiting <= 4*partBytes {
		return nil
	}
	for i := range t.keys {
		for j := range t.keys[i].steps {
			if err := t.adder.Settle(&t.keys[i].steps[j].Sum, &t.scratch); err != nil {
				return err
			}
		}
	}
	t.adder.Reset()
	t.waiting = 0
	return nil
}

// usedSteps returns, in order, those in which any key has a sum.
func (t *tally) usedSteps() (steps []int64) {
	for i := range t.keys {
		for j := range t.keys[i].steps {
			if at, found := slices.BinarySearch(steps, t.keys[i].steps[j].step); !found {
				steps = slices.Insert(steps, at, t.keys[i].steps[j].step)
			}
		}
	}
	return steps
}

// encode returns the section.
func (t *tally) encode(coder *sectionCoder) ([]byte, error) {
	steps := t.usedSteps()
	if len(steps) == 0 {
		return nil, nil
	}
	t.order = t.order[:0]
	for i := range t.keys {
		t.order = append(t.order, &t.keys[i])
	}
	slices.SortFunc(t.order, func(a, b *tallied) int { return compareKeys(a.Key, b.Key) })
	coder.begin()
	values := make([]Value, len(steps))
	for _, k := range t.order {
		if err := t.finish(k); err != nil {
			return nil, err
		}
		for i, s := range t.series {
			at, _ := slices.BinarySearch(steps, s.step)
			if values[at] = s.Value; i+1 == len(t.series) || !bytes.Equal(s.key, t.series[i+1].key) {
				coder.add(s.key, values)
				clear(values)
			}
		}
	}
	return coder.finish(steps), nil
}

// finish sets t.series to the sums of a key, in order of their series. Steps with other flags make another series.
func (t *tally) finish(k *tallied) error {
	t.series, t.id = t.series[:0], t.id[:0]
	t.buckets.Reset()
	for i := range k.steps {
		v, err := t.adder.Value(&k.steps[i].Sum, &t.scratch, false)
		if err != nil {
			return err
		}
		from := len(t.id)
		t.id = appendSeriesKey(t.id, k.Key, v)
		t.series = append(t.series, stepValue{t.id[from:], k.steps[i].step, Value{Count: max(v.Count, 1), Errors: v.Errors, Durations: t.buckets.Clone(v.Durations)}})
	}
	slices.SortFunc(t.series, func(a, b stepValue) int { return bytes.Compare(a.key, b.key) })
	return nil
}
