package coverage

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"tracefold/internal/base/codec"
)

// Outline is a few bytes for each writer, with the first and the last place of that writer's log that some ranges have.
// The center keeps one in memory for every model, and reads a model's Record only if the outlines overlap.
type Outline []byte

// place is a segment's number among its writer's, and an offset in it.
type place struct{ seq, offset uint64 }

func (p place) compare(q place) int {
	return cmp.Or(cmp.Compare(p.seq, q.seq), cmp.Compare(p.offset, q.offset))
}

type extent struct{ from, to place }

// Extents is a set of bytes that is ready to be compared with many outlines. It is by the hash of a writer's name.
type Extents map[uint32][]extent

// Extents returns those of s.
func (s Ranges) Extents() Extents {
	all := Extents{}
	for _, r := range s {
		writer, number, _ := strings.Cut(r.Segment, "-")
		seq, err := strconv.ParseUint(number, 10, 64)
		if err != nil { // it is a file of records that were set aside
			writer, seq = r.Segment, 0
		}
		key := uint32(xxh3.HashString(writer))
		all[key] = append(all[key], extent{place{seq, uint64(r.From)}, place{seq, uint64(r.To)}})
	}
	return all
}

// Outline returns that of s.
func (s Ranges) Outline() (o Outline) {
	all := s.Extents()
	for _, key := range slices.Sorted(maps.Keys(all)) {
		from := slices.MinFunc(all[key], func(a, b extent) int { return a.from.compare(b.from) }).from
		to := slices.MaxFunc(all[key], func(a, b extent) int { return a.to.compare(b.to) }).to
		for _, n := range [...]uint64{uint64(key), from.seq, from.offset, to.seq - from.seq, to.offset} {
			o = binary.AppendUvarint(o, n)
		}
	}
	return o
}

// MayOverlap is false only if the two sets have no byte in common.
func (x Extents) MayOverlap(o Outline) bool {
	for in := codec.NewReader(o); in.Len() > 0 && in.Err() == nil; {
		own := x[uint32(in.Uvarint())]
		from := place{in.Uvarint(), in.Uvarint()}
		to := place{from.seq + in.Uvarint(), in.Uvarint()}
		if slices.ContainsFunc(own, func(e extent) bool { return e.from.compare(to) < 0 && from.compare(e.to) < 0 }) {
			return true
		}
	}
	return false
}
