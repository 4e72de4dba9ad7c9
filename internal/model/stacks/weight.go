package stacks

import (
	"encoding/binary"
	"maps"
	"slices"

	"tracefold/internal/base/codec"
)

// Weight is how much a service has, or a whole region. The overlap gate goes by
// a service's share of each window, and one model may hold many windows.
type Weight struct {
	nanos map[Key]uint64 // by window and type
	bytes uint64         // that it would take whole
}

// Add adds o to w.
func (w *Weight) Add(o Weight) {
	w.bytes += o.bytes
	for key, nanos := range o.nanos {
		w.count(key, nanos)
	}
}

func (w *Weight) count(key Key, nanos uint64) {
	if key.Part == SamplesOnly { // it is pruned as its time is
		return
	}
	if w.nanos == nil {
		w.nanos = map[Key]uint64{}
	}
	w.nanos[key.unversioned()] = Plus(w.nanos[key.unversioned()], nanos)
}

// Append appends w for ReadWeight.
func (w Weight) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, w.bytes), uint64(len(w.nanos)))
	for _, key := range slices.SortedFunc(maps.Keys(w.nanos), Key.compare) {
		dst = binary.AppendUvarint(appendKey(dst, key), w.nanos[key])
	}
	return dst
}

// ReadWeight reads what Weight.Append wrote.
func ReadWeight(r *codec.Reader) Weight {
	w := Weight{bytes: r.Uvarint()}
	for range r.Count() {
		w.count(readKey(r), r.Uvarint())
	}
	return w
}

// isHeavy reports whether the overlap gate may apply to a series of a service of weight w.
func (w Weight) isHeavy(key Key, region Weight) bool {
	key = key.unversioned()
	return w.nanos[key] > 0 && float64(w.nanos[key]) >= heavyShare*float64(region.nanos[key])
}

// smallRegion is the size up to which level 0 keeps all of a region's profiles whole.
const smallRegion = 2 << 20

// class is 1 if a series of a service of weight w is pruned as a heavy one, and else 0.
func (w Weight) class(key Key, level int, region Weight) int {
	if level == 0 && region.bytes <= smallRegion || w.isHeavy(key, region) {
		return 1
	}
	return 0
}

// heavyPart is the share of a service's time that is in series of class 1.
func (w Weight) heavyPart(level int, region Weight) float64 {
	var heavy, all uint64
	for key, nanos := range w.nanos {
		heavy, all = Plus(heavy, nanos*uint64(w.class(key, level, region))), Plus(all, nanos)
	}
	return float64(heavy) / float64(max(all, 1))
}

// Gated reports whether the overlap gate applies to a service with so much of a window's time.
func Gated(service, region uint64) bool { return float64(service) >= 2*heavyShare*float64(region) }

// TooFolded reports whether the sum of some series fails the overlap gate.
func TooFolded(all []*Series) bool {
	var pruned, total float64
	for _, s := range all {
		pruned, total = pruned+float64(s.prunedTime()), total+float64(s.Nanos)
	}
	return pruned > overlapGate*total
}
