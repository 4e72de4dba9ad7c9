package sums

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/big"
	"slices"
	"sort"

	"tracefold/internal/base/codec"
	"tracefold/internal/base/reuse"
	"tracefold/internal/model"
	"tracefold/internal/model/stitch"
	"tracefold/internal/span/hist"
)

var poolsFormat = codec.Format{Name: "list of open calls", Magic: "TFCD", Version: 4, Oldest: 1}

// pool is the open calls of one row, status and window, as they were counted. Each that
// gets a key is assigned one of their durations, which is withdrawn if the call is joined.
type pool struct {
	target    node
	durations hist.Histogram
	assigned  uint64
	mixed     bool // its calls may go to several services, or its durations be those of others

	left hist.Histogram // those that have not been assigned
	ends []uint64       // the rank at which each bucket ends
	step uint64

	encoded []byte // all the rest, until pools.get needs it
}

// pools is a model's pools, by poolOf.
type pools map[uint64]*pool

// get returns a pool, or nil. A model has many, and a late answer needs few, so each is decoded when it is first wanted.
func (ds pools) get(id uint64) *pool {
	d := ds[id]
	if d != nil && d.encoded != nil {
		*d = readPool(codec.NewReader(d.encoded), poolsFormat.Version)
	}
	if d == nil || len(d.durations) == 0 {
		return nil
	}
	return d
}

func poolOf(e model.End) uint64 {
	return stitch.Mix(stitch.Mix(e.Row.Hash+uint64(e.Status)) + uint64(e.Window.UnixMilli()))
}

// remaining returns the durations that have not been assigned.
func (d *pool) remaining() hist.Histogram {
	if d.left == nil {
		d.left = slices.Clone(d.durations)
		for n := range d.assigned { // to the model's own anchors, in a list from before version 3
			d.take(d.duration(n))
		}
	}
	return d.left
}

// assign returns a span's duration: of those that are left, the nearest to its own, or else to the next in turn.
func (d *pool) assign(c *model.Boundary) uint16 {
	d.remaining()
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

// use is how many durations a pool has given out, and which.
type use struct {
	count uint64
	taken hist.Histogram
}

func (d *pool) use() use { return use{d.assigned, without(slices.Clone(d.durations), d.remaining())} }

// resume has the pool go on from a later use than its own.
func (d *pool) resume(u use) {
	if u.count > d.assigned {
		d.assigned, d.left = u.count, without(slices.Clone(d.durations), u.taken)
	}
}

func (ds pools) encode() []byte {
	if len(ds) == 0 {
		return nil
	}
	var b, one []byte
	for id, d := range ds {
		one = d.durations.Append(d.target.append(binary.AppendUvarint(one[:0], d.assigned)))
		if one = append(one, flagsOf(d.mixed)); d.assigned > 0 {
			one = d.use().taken.Append(one)
		}
		b = codec.AppendBytes(binary.LittleEndian.AppendUint64(reuse.Reserve(b, 16+len(one)), id), one)
	}
	return poolsFormat.Wrap(nil, compressor.EncodeAll(b, nil))
}

func readPool(in *codec.Reader, version byte) pool {
	d := pool{assigned: in.Uvarint(), target: readNode(in), durations: hist.Read(in, nil), mixed: version > 1 && in.Byte() != 0}
	if version > 2 && d.assigned > 0 {
		d.left = without(slices.Clone(d.durations), hist.Read(in, nil))
	}
	return d
}

// readPools returns at least the wanted ones, or all if that is nil. A late answer needs only a few of many.
func readPools(b []byte, wanted map[uint64]bool) (pools, error) {
	ds := pools{}
	if len(b) == 0 || wanted != nil && len(wanted) == 0 {
		return ds, nil
	}
	wrapped := b
	b, err := poolsFormat.Unwrap(b)
	if err == nil {
		b, err = decompressor.DecodeAll(b, nil)
	}
	in := codec.NewReader(b)
	for in.Len() > 0 && in.Err() == nil {
		if id, version := in.Uint64(), codec.VersionOf(wrapped); version <= 3 {
			ds[id] = new(readPool(in, version))
		} else if encoded := in.Bytes(); wanted == nil || wanted[id] {
			ds[id] = &pool{encoded: encoded}
		}
	}
	return ds, cmp.Or(err, in.Err())
}
