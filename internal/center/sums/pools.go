package sums

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/model"
	"tracefold/internal/model/hist"
	"tracefold/internal/model/stitch"
)

var poolsFormat = codec.Format{Name: "list of open calls", Magic: "TFCD", Version: 3, Oldest: 1}

// pool is the open calls of one row, status and window, as they were counted. Each that
// gets a key is assigned one of their durations, which is withdrawn if the call is joined.
type pool struct {
	target    node
	durations hist.Histogram
	assigned  uint64
	mixed     bool // its calls may go to several services, or its durations be those of others

	ends []uint64 // the rank at which each bucket ends
	step uint64

	encoded []byte // all the rest, until decks.get needs it
}

// pools is a model's pools, by poolOf.
type pools map[uint64]*pool

// get returns a pool, or nil.
func (ds pools) get(id uint64) *pool {
	d := ds[id]
	if d != nil && d.encoded != nil {
		*d = readPool(codec.NewReader(d.encoded), true)
	}
	if d == nil || len(d.durations) == 0 {
		return nil
	}
	return d
}

func readPool(in *codec.Reader, hasMixed bool) pool {
	return pool{assigned: in.Uvarint(), target: readNode(in), durations: hist.Read(in, nil), mixed: hasMixed && in.Byte() != 0}
}

func poolOf(e model.End) uint64 {
	return stitch.Mix(stitch.Mix(e.Row.Hash+uint64(e.Status)) + uint64(e.Window.UnixMilli()))
}

// assign returns the next duration.
func (d *pool) assign() uint16 {
	d.assigned++
	return d.duration(d.assigned - 1)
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
	var b, one []byte
	for id, d := range ds {
		one = append(d.durations.Append(d.target.append(binary.AppendUvarint(one[:0], d.assigned))), flagsOf(d.mixed))
		b = codec.AppendBytes(binary.LittleEndian.AppendUint64(b, id), one)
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
		if id, version := in.Uint64(), codec.VersionOf(wrapped); version > 2 {
			ds[id] = &pool{encoded: in.Bytes()}
		} else {
			ds[id] = new(readPool(in, version > 1))
		}
	}
	return ds, cmp.Or(err, in.Err())
}
